//go:build regress

package record

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/record"
)

// catchUp is how long after an outage commits are not yet timed.
const catchUp = 10 * time.Second

// faults return once they are over, though the relay may not have recovered.
var faults = map[string]func(r *run, victim *harness.Node){
	"kill":  func(r *run, n *harness.Node) { r.restart(n, func() {}) },
	"stop":  func(r *run, n *harness.Node) { n.Stop(r.t); r.linger(); r.start(n) },
	"pause": func(r *run, n *harness.Node) { defer n.Pause()(); r.linger() },
	"cut":   (*run).cutOff,
	"empty": func(r *run, n *harness.Node) { r.restart(n, func() { r.wipe(n) }) },
	"old":   (*run).oldDisk,
	"all": func(r *run, _ *harness.Node) {
		r.outage(r.now(), func() {})
	},
	"follower": func(r *run, _ *harness.Node) { r.restart(r.follower, func() {}) },
	"takedown": func(r *run, _ *harness.Node) { defer r.takeDown()(); r.linger() },
	"restore":  (*run).restore,
}

// strike takes the leader half the time, and waits until the cluster could survive the next fault.
func (r *run) strike(name string) {
	victim := pick(r.random, r.nodes...)
	if leader := slices.Index(victim.Join, r.awaitWhole().Leader); r.random.IntN(2) == 0 {
		victim = r.nodes[leader]
	}
	for _, h := range r.hosts[:unsteadyHosts] {
		h.goDown(time.Duration(r.random.Int64N(int64(3 * time.Second))))
	}
	r.tell("%s, at %s", name, victim.URL)
	faults[name](r, victim)
	r.awaitWhole()
	r.linger()
}

func (r *run) linger() {
	time.Sleep(time.Duration(r.random.Int64N(int64(pick(r.random, time.Second, 8*time.Second)))))
}

func (r *run) awaitWhole() (cluster admin.Cluster) {
	harness.AwaitHealth(r.t, r.nodes...)
	harness.Await(r.t, func() (err error) {
		cluster, err = r.nodes[0].Cluster(r.t.Context())
		voters := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(m admin.Member) bool { return !m.Voter })
		if err == nil && (cluster.Leader == "" || cluster.UnderReplicated > 0 || len(cluster.Nodes) != len(r.nodes) || len(voters) != len(r.nodes)) {
			err = fmt.Errorf("the cluster is not whole: %+v", cluster)
		}
		return err
	})
	return cluster
}

func (r *run) start(n *harness.Node) {
	n.Start(r.t)
	r.processes = append(r.processes, n.Process)
}

// crash loses unsynced writes too, where it can.
func (r *run) crash(n *harness.Node) {
	if harness.Simulated() && r.random.IntN(2) == 0 {
		n.CutPower(r.t)
	} else {
		n.Kill()
	}
}

func (r *run) restart(n *harness.Node, meanwhile func()) {
	r.crash(n)
	meanwhile()
	r.linger()
	r.start(n)
}

func (r *run) wipe(n *harness.Node) { require.NoError(r.t, os.RemoveAll(n.Data)) }

func (r *run) cutOff(n *harness.Node) {
	if harness.Simulated() {
		harness.Cut(r.t, n.Listen, harness.Addresses(r.nodes...)...)
		defer harness.Mend(r.t)
	} else {
		defer r.links.cut(n)()
	}
	time.Sleep(2 * time.Second)
	r.linger()
}

func (r *run) oldDisk(n *harness.Node) {
	old := n.Data + ".old"
	r.restart(n, func() { require.NoError(r.t, os.CopyFS(old, os.DirFS(n.Data))) })
	r.awaitWhole()
	r.linger()
	r.restart(n, func() {
		r.wipe(n)
		require.NoError(r.t, os.Rename(old, n.Data))
	})
}

// outage ends every node, and starts them all again.
func (r *run) outage(from record.Time, meanwhile func(), afterwards ...string) {
	for _, n := range r.nodes {
		r.crash(n)
	}
	time.Sleep(time.Second)
	meanwhile()
	for _, n := range r.nodes {
		r.start(n)
	}
	if len(afterwards) > 0 {
		r.operate(afterwards...)
	}
	harness.AwaitHealth(r.t, r.nodes...)
	r.note(func() { r.Outages = append(r.Outages, record.Span{From: from, To: r.now() + catchUp}) })
}

// operate repeats a command until it succeeds.
func (r *run) operate(args ...string) (output string) {
	harness.Await(r.t, func() (err error) { output, err = r.nodes[0].Try(r.t, args...); return err })
	return output
}

func (r *run) timed(args ...string) record.Span {
	from := r.now()
	r.operate(args...)
	return record.Span{From: from, To: r.now()}
}

// takeDown chooses a busy account that is not one of the sound.
func (r *run) takeDown() (lift func()) {
	busiest := slices.DeleteFunc(slices.Clone(pick(r.random, r.authors...).own), func(a *account) bool { return a.Sound })
	a := pick(r.random, busiest[:5]...)
	a.mu.Lock()
	did := a.DID
	a.mu.Unlock()
	imposed := r.timed("accounts", "takedown", did)
	return func() {
		a.Takedowns = append(a.Takedowns, record.Takedown{Impose: imposed, Lift: r.timed("accounts", "restore", did)})
	}
}

var restoredSeq = regexp.MustCompile(`at seq (\d+)`)

// restore follows docs/recovery.md. A takedown and a revocation come after the backup, and must outlive it.
func (r *run) restore(*harness.Node) {
	backup := filepath.Join(r.t.TempDir(), "backup")
	revoke := r.readUntilRevoked()
	saved := r.timed("backup", backup)
	lift := r.takeDown()
	time.Sleep(2 * time.Second)
	revoke()
	time.Sleep(2 * time.Second)
	r.linger()
	r.outage(saved.From, func() {
		for _, n := range r.nodes {
			require.NoError(r.t, os.RemoveAll(filepath.Join(n.Data, "sequencer")))
		}
		output, err := harness.Run(r.t, nil, "restore", "--data", r.nodes[0].Data, backup)
		require.NoError(r.t, err)
		require.Regexp(r.t, restoredSeq, output)
		seq, _ := strconv.ParseInt(restoredSeq.FindStringSubmatch(output)[1], 10, 64)
		r.note(func() { r.Restores = append(r.Restores, record.Restore{At: r.now(), Seq: seq}) })
	}, "cluster", "finish-restore", "--yes")
	time.Sleep(5 * time.Second)
	lift()
}

// roll upgrades one node at a time. Before the last, the mixed cluster meets faults, and one node goes back and forward again.
func (r *run) roll() {
	restartAs := func(n *harness.Node, program string) {
		r.tell("%s restarts as %q", n.URL, program)
		n.Stop(r.t)
		n.Program = program
		r.start(n)
		r.awaitWhole()
		r.linger()
	}
	restartAs(r.nodes[1], "")
	r.strike("kill")
	restartAs(r.nodes[1], r.From)
	restartAs(r.nodes[1], "")
	restartAs(r.nodes[2], "")
	r.strike("cut")
	restartAs(r.nodes[0], "")
}
