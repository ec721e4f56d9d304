package drive

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/worker"
)

// startApart gives each group a process and a share of the cores. In this one, thousands
// that connect at once would hold up the hosts and the other consumers, and that would pass for the relay's latency.
func (r *run) startApart(groups map[string][]consumer.Spec) error {
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	for _, specs := range groups {
		name, address := fmt.Sprint("consumers", len(r.consumers)), fmt.Sprintf("%s%d:%d", subnet, len(r.consumers), partPort)
		command := exec.Command(r.PartCommand[0], "consumers", "--listen", address, "--relay", strings.Join(r.Edges, ","))
		command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(1, runtime.GOMAXPROCS(0)/(len(groups)+1))))
		child, err := launch.StartChild(name, command, filepath.Join(r.Logs, name+".log"), r.abort)
		if err != nil {
			return err
		}
		r.onExit(child.Kill)
		r.consumers = append(r.consumers, &worker.ConsumersClient{Client: worker.Client{Address: address}, Specs: specs})
	}
	return nil
}
