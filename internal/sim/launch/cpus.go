package launch

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
)

// shareCPUs gives each node the cores that it asks for, from the top, and returns the others.
// If that would leave none for the simulator, it gives out nothing.
func shareCPUs(nodes []*node, wanted int, cpus []int) (rest []int, shared bool) {
	if wanted == 0 || wanted >= len(cpus) {
		return cpus, false
	}
	for _, n := range nodes {
		if cut := len(cpus) - n.group.Cores; cut < len(cpus) {
			n.cpus, cpus = cpuList(cpus[cut:]), cpus[:cut]
		}
	}
	return cpus, true
}

func cpuList(cpus []int) string {
	names := make([]string, len(cpus))
	for i, cpu := range cpus {
		names[i] = strconv.Itoa(cpu)
	}
	return strings.Join(names, ",")
}

// pinSelf keeps every thread of this process on the given CPUs.
func pinSelf(cpus []int) error {
	if output, err := exec.Command("taskset", "-acp", cpuList(cpus), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("pin the simulator with taskset: %w: %s", err, output)
	}
	return nil
}
