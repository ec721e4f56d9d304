// Package timekeeper proves a leader's time against the directory, the hosts and the other voters. Package clock weighs their answers.
package timekeeper

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/sequencer/clock"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/hold"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	dateTimeout = 2 * time.Second
	// roundTimeout allows for the directory, and then the hosts.
	roundTimeout = 2*dateTimeout + time.Second
	// voterDelay is the longest that a voter's answer may be on its way, since its time is then behind by as much.
	voterDelay = time.Second
	// The outside is asked every proveEvery, sooner after a leap of the wall clock, and never more often than proveAtMost.
	proveEvery, proveAfterLeap, proveAtMost = time.Minute, 5 * time.Second, time.Second
	// arbiters is how many hosts are asked.
	arbiters = 3
)

var waitForTime = hold.Wait{
	Name:   "time",
	For:    "the time is not proved, since no two of a voter's clock, the directory and the hosts agree: set the clocks, or mend the network",
	SkipIf: "this node's clock is right",
}

// Outside is whom a voter can ask for the time.
type Outside struct {
	State      *state.Machine
	Directory  *directory.Client
	DateOfHost func(ctx context.Context, host string) (time.Time, error)
}

// Handle has this node prove the time for a leader that cannot.
func (s Outside) Handle(net *rpc.Network) { tellTime.Handle(net, s.tellTime) }

// Leader keeps the clock of one term. It is safe for concurrent use.
type Leader struct {
	*leading.Term
	Outside Outside

	asking sync.Mutex
	began  time.Time // the last round
	failed bool
}

// Start goes on from the last leader's time if most voters have run since. Otherwise this machine may have been standing still.
func (l *Leader) Start(tasks *sync.WaitGroup, vouched bool) {
	carried := l.Control.ProvedTime()
	if vouched && !carried.IsZero() {
		l.Clock.Take(clock.Proof{Reading: ownIfSharp(carried)}, time.Now())
		close(l.Dated)
	}
	tasks.Go(func() {
		if !l.MayDate() && !l.findTime() {
			return
		}
		l.Perform(l.Watch(func() error {
			if l.Clock.Leapt(time.Now()) {
				l.Prove(time.Now().Add(-proveAfterLeap))
			}
			l.Prove(time.Now().Add(-proveEvery))
			return nil
		}))
	})
}

// ownIfSharp spares a time that came from another node the delay on its way.
func ownIfSharp(told model.Reading) model.Reading {
	now := time.Now()
	if now.Round(0).Sub(told.On(now)).Abs() <= clock.Sharp {
		return model.Read(now, now)
	}
	return told
}

// findTime returns true once there is one.
func (l *Leader) findTime() bool {
	skipped, err := l.Holds.Until(l.Ctx, func(context.Context) hold.Wait {
		l.Prove(time.Now())
		if _, trust := l.Clock.Now(time.Now()); trust == clock.Unknown {
			return waitForTime
		}
		return hold.Wait{}
	})
	if now := time.Now(); skipped {
		l.Clock.Take(clock.Proof{Reading: model.Read(now, now)}, now)
	}
	if err != nil {
		return false
	}
	if !model.ClocksAgree(time.Now(), l.Now()) {
		wait.Sleep(l.Ctx, 2*control.HeartbeatInterval) // for the voters to hear of it, whose clocks may be as wrong
	}
	close(l.Dated)
	return true
}

// Prove makes a round, unless one has begun since a moment. Other voters are asked last: one may have the right clock, or a way out.
func (l *Leader) Prove(since time.Time) {
	l.asking.Lock()
	defer l.asking.Unlock()
	if l.began.After(since) || !wait.Sleep(l.Ctx, time.Until(l.began.Add(proveAtMost))) {
		return
	}
	l.began = time.Now()
	proof, dateless := l.Outside.askOutside(l.Ctx, l.failed)
	if proof.IsZero() {
		proof = l.askVoters(l.failed)
	}
	l.Clock.Take(proof, time.Now())
	// Where a time has been proved before, the outside can do so again.
	l.failed = proof.IsZero()
	if dateless && l.State.Summary().Clocks.Micros == 0 {
		l.Clock.Assume(time.Now())
	}
}

// askOutside also reports that the directory has answered with no time, and that no host has told one.
func (s Outside) askOutside(ctx context.Context, again bool) (_ clock.Proof, dateless bool) {
	var voices clock.Voices
	var err error
	voices.Directory, err = readClock(ctx, dateTimeout, s.Directory.Date)
	now := time.Now()
	voices.Own = model.Read(now, now)
	if voices.Disputed(now) {
		hosts := s.arbiters(again)
		voices.Hosts = readClocks(ctx, dateTimeout, len(hosts), func(ctx context.Context, i int) (time.Time, error) { return s.DateOfHost(ctx, hosts[i].Name) })
	}
	return voices.Prove(time.Now()), errors.Is(err, outbound.ErrNoDate) && len(voices.Hosts) == 0
}

// arbiters are the busiest hosts. If those have failed, any other may be up.
func (s Outside) arbiters(again bool) []model.Host {
	hosts := slices.DeleteFunc(slices.SortedFunc(s.State.HostsInTurn(0), model.BusiestFirst), func(h model.Host) bool { return h.Banned })
	if again && len(hosts) > arbiters {
		return append(hosts[:arbiters], hosts[arbiters+rand.IntN(len(hosts)-arbiters)])
	}
	return hosts[:min(len(hosts), arbiters)]
}

// tellTime has a voter make a round of its own. It answers only with a proof.
var tellTime = rpc.Method[bool, votersTime]{Name: "sequencer.TellTime"}

type votersTime struct {
	Proved time.Time
	Took   time.Duration // the round
}

func (s Outside) tellTime(ctx context.Context, again *bool) (*votersTime, error) {
	began := time.Now()
	proof, _ := s.askOutside(ctx, *again)
	if proof.IsZero() {
		return nil, waitForTime
	}
	now := time.Now()
	return &votersTime{proof.On(now), now.Sub(began)}, nil
}

func (l *Leader) askVoters(again bool) clock.Proof {
	voters := slices.DeleteFunc(slices.Clone(l.Voters()), func(m consensus.Member) bool { return m.ID == l.Self.ID })
	told := readClocks(l.Ctx, roundTimeout, len(voters), func(ctx context.Context, i int) (time.Time, error) {
		asked := time.Now()
		answer, err := tellTime.Call(ctx, l.Net, voters[i].Addr, &again)
		if err != nil || time.Since(asked)-answer.Took > voterDelay {
			return time.Time{}, err
		}
		return answer.Proved, nil
	})
	now := time.Now()
	if len(told) == 0 || slices.ContainsFunc(told, func(r model.Reading) bool { return !model.ClocksAgree(r.On(now), told[0].On(now)) }) {
		return clock.Proof{}
	}
	return clock.Proof{Reading: ownIfSharp(told[0]), Within: clock.Sharp}
}

// readClock gives none for an answer that may have lain unread, as it does while this process is paused.
func readClock(ctx context.Context, patience time.Duration, ask func(context.Context) (time.Time, error)) (model.Reading, error) {
	asked := time.Now()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	shown, err := ask(ctx)
	if now := time.Now(); err == nil && now.Sub(asked) <= patience {
		return model.Read(shown, now), nil
	}
	return model.Reading{}, err
}

// readClocks returns the readings of those that answer.
func readClocks(ctx context.Context, patience time.Duration, n int, ask func(context.Context, int) (time.Time, error)) []model.Reading {
	readings := make([]model.Reading, n)
	var asking sync.WaitGroup
	for i := range n {
		asking.Go(func() {
			readings[i], _ = readClock(ctx, patience, func(ctx context.Context) (time.Time, error) { return ask(ctx, i) })
		})
	}
	asking.Wait()
	return slices.DeleteFunc(readings, model.Reading.IsZero)
}

// CheckTime answers control.CheckTime.
func (l *Leader) CheckTime(ctx context.Context, _ *control.None) (*control.HeartbeatReply, error) {
	asked := time.Now()
	if err := l.AwaitClock(ctx); err != nil {
		return nil, err
	}
	l.Prove(asked)
	reply := new(control.HeartbeatReply)
	l.Tell(reply)
	return reply, nil
}

// Tell puts the time in a reply, if it is known.
func (l *Leader) Tell(reply *control.HeartbeatReply) {
	if now, trust := l.Clock.Now(time.Now()); trust != clock.Unknown {
		reply.Time, reply.TimeProved = now.UTC(), trust == clock.Proved
	}
}

// Record is nil unless the time is proved.
func (l *Leader) Record() *model.ClockRecord {
	if now, trust := l.Clock.Now(time.Now()); trust == clock.Proved {
		return &model.ClockRecord{Micros: now.UnixMicro()}
	}
	return nil
}
