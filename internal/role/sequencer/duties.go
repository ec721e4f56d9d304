package sequencer

import (
	"errors"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/system/wait"
)

// task is one look at something. If it fails, the next tries again.
type task = func() error

// duty is the tasks of one subject. They run in turn on one goroutine, so each must be quick but for its commit.
type duty struct {
	interval time.Duration
	tasks    []task
}

// duties lists all that a leader does unasked. Calls that they start are added to calls.
func (o *leadership) duties(calls *sync.WaitGroup) []duty {
	moves := o.newHostMoves()
	return []duty{
		// The nodes, and who does what.
		{watchInterval, []task{func() error { return o.watchNodes(moves) }, moves.commit}},
		{voterInterval, []task{o.seatVoters(), o.upgrade, o.nameHistory}},
		// What the nodes are told.
		o.keepBulletin(),
		{pressureInterval, []task{o.measurePressure}},
		// The hosts.
		{leadInterval, []task{oneIn(10, o.findLeads), o.followLeads(calls)}},
		{admitInterval, []task{o.admitHosts(calls), o.mendHomes()}},
		{tickInterval, []task{o.watchTraffic(), o.recordDiskUse, o.reviewHosts(), oneIn(2, o.storeLags), oneIn(60, o.expireDeadHosts()), o.reviewDormancy()}},
		// The window. The last two wait for stores.
		{tickInterval, []task{o.keepTime(), o.watchRetention()}},
		{tickInterval, []task{o.upkeep.PlaceCopies, o.upkeep.WatchErasure}},
		{tickInterval, []task{o.upkeep.Free}},
		{tickInterval, []task{o.upkeep.Unpark}},
		{tickInterval, []task{o.restateRulings()}},
		{tickInterval, []task{o.askLate()}},
		// Kept records.
		{tickInterval, []task{o.chooseScopes, oneIn(4, o.oweHeadless), o.closeImport()}}, // an import is open for longer than that
		{tickInterval, []task{o.refetchUnkept, o.restartSecondImport}},
		// Each of these waits for the directory.
		{historyInterval, []task{o.identities.readHistory}},
		{historyInterval, []task{o.identities.checkContested}},
		{historyInterval, []task{o.lookUpUnsure}},
		{tickInterval, []task{o.lookUpOverruled()}},
		{importInterval, []task{o.importDirectory}},
	}
}

// oneIn does a task at the first turn of every n.
func oneIn(n int, do task) task {
	turn := -1
	return func() error {
		if turn++; turn%n != 0 {
			return nil
		}
		return do()
	}
}

// every repeats tasks until the term ends.
func (o *leadership) every(interval time.Duration, tasks ...task) {
	for o.ctx.Err() == nil {
		next := time.After(wait.UntilTick(interval))
		for _, do := range tasks {
			if err := do(); o.ctx.Err() != nil {
				return
			} else if err != nil && !errors.Is(err, control.ErrNotLeader) {
				o.Log.Warn("a task of the leader failed", "problem", err)
			}
		}
		_, _ = wait.Receive(o.ctx, next)
	}
}
