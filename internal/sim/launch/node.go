package launch

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/procfs"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// node is one relay process and its disk, through any number of restarts.
type node struct {
	admin.Node
	name   string
	group  scenario.NodeGroup
	public string
	// listen is the cluster address that it binds, and advertise the one that its peers dial.
	listen, advertise string
	data, log, cpus   string
	command, env      []string
	died              func(error)
	disk              *disk // nil unless the scenario may slow it

	// busy is held by the fault that is working on the node.
	busy  sync.Mutex
	child atomic.Pointer[Child]
}

func (n *node) start(extraFlags ...string) error {
	command := slices.Concat(n.command, extraFlags)
	if n.group.OpenFiles > 0 {
		command = append([]string{"prlimit", fmt.Sprint("--nofile=", n.group.OpenFiles)}, command...)
	}
	if n.cpus != "" {
		command = append([]string{"taskset", "-c", n.cpus}, command...)
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Env = append(slices.Clip(n.env), clockVariable+"="+n.clockFile())
	start := func() (*Child, error) { return StartChild(n.name, cmd, n.log, n.died) }
	if n.disk != nil {
		plain := start
		start = func() (*Child, error) { return n.disk.watch(plain) }
	}
	child, err := start()
	n.child.Store(child)
	return err
}

func (n *node) kill() {
	if child := n.child.Swap(nil); child != nil {
		child.Kill()
	}
}

func (n *node) terminate() error {
	if child := n.child.Swap(nil); child != nil {
		if err := child.Terminate(); err != nil {
			return fmt.Errorf("stop %s: %w", n.name, err)
		}
	}
	return nil
}

func (n *node) pid() int {
	if child := n.child.Load(); child != nil {
		return child.Pid()
	}
	return 0
}

func (n *node) proc() (procfs.Proc, error) {
	child := n.child.Load()
	if child == nil {
		return procfs.Proc{}, errors.New(n.name + " is down")
	}
	return procfs.NewProc(child.process.Pid)
}

func (n *node) usage() (admin.Usage, error) {
	proc, err := n.proc()
	if err != nil {
		return admin.Usage{}, err
	}
	stat, err := proc.Stat()
	return admin.Usage{CPU: stat.CPUTime(), Memory: int64(stat.ResidentMemory())}, err
}
