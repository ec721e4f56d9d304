package sequencer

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
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/sequencer/clock"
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
	For:    "the time is not proved, since no two of a voter's clock, the directory and the hosts agree: set the clocks, or mend the network",
	SkipIf: "this node's clock is right",
}

// timekeeping is a leader's time.
type timekeeping struct {
	clock.Clock
	known chan struct{} // closed once events may be dated

	asking sync.Mutex
	began  time.Time // the last round
	failed bool
}

// now dates commands, and so events and jumps.
func (o *leadership) now() time.Time {
	now, _ := o.clock.Now(time.Now())
	return now.UTC()
}

func (o *leadership) mayDate() bool {
	select {
	case <-o.clock.known:
		return true
	default:
		return false
	}
}

// awaitClock comes before whatever dates an event, judges a rev or makes a jump.
func (o *leadership) awaitClock(ctx context.Context) error {
	if o.mayDate() {
		return nil
	}
	_, err := wait.Receive(ctx, o.clock.known)
	return err
}

// keepClock goes on from the last leader's time if most voters have run since. Otherwise this machine may have been standing still.
func (o *leadership) keepClock(tasks *sync.WaitGroup, vouched bool) {
	o.clock.known = make(chan struct{})
	carried := o.Control.ProvedTime()
	if vouched && !carried.IsZero() {
		o.clock.Take(clock.Proof{Reading: ownIfSharp(carried)}, time.Now())
		close(o.clock.known)
	}
	tasks.Go(func() {
		if !o.mayDate() && !o.findTime() {
			return
		}
		o.every(watchInterval, func() error {
			if o.clock.Leapt(time.Now()) {
				o.proveTime(time.Now().Add(-proveAfterLeap))
			}
			o.proveTime(time.Now().Add(-proveEvery))
			return nil
		})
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
func (o *leadership) findTime() bool {
	skipped, err := o.Holds.Until(o.ctx, func(context.Context) hold.Wait {
		o.proveTime(time.Now())
		if _, standing := o.clock.Now(time.Now()); standing == clock.Unknown {
			return waitForTime
		}
		return hold.Wait{}
	})
	if now := time.Now(); skipped {
		o.clock.Take(clock.Proof{Reading: model.Read(now, now)}, now)
	}
	if err != nil {
		return false
	}
	if !model.ClocksAgree(time.Now(), o.now()) {
		wait.Sleep(o.ctx, 2*control.HeartbeatInterval) // for the voters to hear of it, whose clocks may be as wrong
	}
	close(o.clock.known)
	return true
}

// proveTime makes a round, unless one has begun since a moment. Other voters are asked last: one may have the right clock, or a way out.
func (o *leadership) proveTime(since time.Time) {
	c := &o.clock
	c.asking.Lock()
	defer c.asking.Unlock()
	if c.began.After(since) || !wait.Sleep(o.ctx, time.Until(c.began.Add(proveAtMost))) {
		return
	}
	c.began = time.Now()
	proof, dateless := o.askOutside(o.ctx, c.failed)
	if proof.IsZero() {
		proof = o.askVoters(c.failed)
	}
	c.Take(proof, time.Now())
	// Where a time has been proved before, the outside can do so again.
	if c.failed = proof.IsZero(); dateless && o.state.Summary().Clocks.Micros == 0 {
		c.Assume(time.Now())
	}
}

// askOutside also reports that the directory has answered with no time, and that no host has told one.
func (s *Service) askOutside(ctx context.Context, again bool) (_ clock.Proof, dateless bool) {
	var voices clock.Voices
	var err error
	voices.Directory, err = readClock(ctx, dateTimeout, s.Directory.Date)
	now := time.Now()
	if voices.Own = model.Read(now, now); voices.Disputed(now) {
		hosts := s.arbiters(again)
		voices.Hosts = readClocks(ctx, dateTimeout, len(hosts), func(ctx context.Context, i int) (time.Time, error) { return s.DateOfHost(ctx, hosts[i].Name) })
	}
	return voices.Prove(time.Now()), errors.Is(err, outbound.ErrNoDate) && len(voices.Hosts) == 0
}

// arbiters are the busiest hosts. If those have failed, any other may be up.
func (s *Service) arbiters(again bool) []model.Host {
	hosts := slices.DeleteFunc(slices.SortedFunc(s.state.HostsInTurn(0), model.BusiestFirst), func(h model.Host) bool { return h.Banned })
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

func (s *Service) tellTime(ctx context.Context, again *bool) (*votersTime, error) {
	began := time.Now()
	proof, _ := s.askOutside(ctx, *again)
	if proof.IsZero() {
		return nil, waitForTime
	}
	now := time.Now()
	return &votersTime{proof.On(now), now.Sub(began)}, nil
}

func (o *leadership) askVoters(again bool) clock.Proof {
	voters := slices.DeleteFunc(slices.Clone(o.raft.Status().Voters), func(m consensus.Member) bool { return m.ID == o.Self.ID })
	told := readClocks(o.ctx, roundTimeout, len(voters), func(ctx context.Context, i int) (time.Time, error) {
		asked := time.Now()
		answer, err := tellTime.Call(ctx, o.Net, voters[i].Addr, &again)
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

// checkTime answers control.CheckTime.
func (o *leadership) checkTime(ctx context.Context, _ *control.None) (*control.HeartbeatReply, error) {
	asked := time.Now()
	if err := o.awaitClock(ctx); err != nil {
		return nil, err
	}
	o.proveTime(asked)
	reply := new(control.HeartbeatReply)
	o.tellClock(reply)
	return reply, nil
}

func (o *leadership) tellClock(reply *control.HeartbeatReply) {
	if now, standing := o.clock.Now(time.Now()); standing != clock.Unknown {
		reply.Time, reply.TimeProved = now.UTC(), standing == clock.Proved
	}
}

// clockRecord is nil unless the time is proved.
func (o *leadership) clockRecord() *model.ClockRecord {
	if now, standing := o.clock.Now(time.Now()); standing == clock.Proved {
		return &model.ClockRecord{Micros: now.UnixMicro()}
	}
	return nil
}
