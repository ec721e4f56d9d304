package accounts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/repair/policy"
)

// TestStories repeats, in their shortest form, the faults that seeds have found. There are no sweeps to make up for them.
func TestStories(t *testing.T) {
	for name, story := range map[string]func(*world, *account){
		"an activation is lost during a takedown": func(w *world, a *account) {
			w.postAndWait(a)
			w.setStatus(a, deactivated)
			w.takeDown(a, 5*time.Second)
			a.repo().status = model.Status{}
			w.post(a, 1)
		},
		"a stream is lost during a takedown": func(w *world, a *account) {
			w.postAndWait(a)
			w.takeDown(a, time.Minute)
			a.home.write(a)
			a.home.reset()
		},
		"an account that has sent nothing is deleted during a takedown": func(w *world, a *account) {
			w.spawn(w.life, func() { _, _ = w.leader.lookUp(a.did) })
			a.home.write(a)
			w.takeDown(a, 5*time.Second)
			a.repo().status = model.Deleted
		},
		"a stream is lost during the takedown of an account that is not known yet": func(w *world, a *account) {
			w.postAndWait(w.accounts[hostCount-1])
			w.takeDown(a, time.Minute)
			a.home.write(a)
			a.home.reset()
		},
		"a dropped backlog, a takedown and a tombstone hide every commit": func(w *world, a *account) {
			w.spawn(w.life, func() { _, _ = w.leader.lookUp(a.did) })
			w.runUntil(w.now + 2*time.Second)
			w.post(a, 1)
			w.leader.apply(w.dropBacklog(a.home), w.now)
			w.publish(a, model.Identity{}, 0)
			w.runUntil(w.now + 2*time.Second)
			w.takeDown(a, 5*time.Second)
			w.runUntil(w.now + 64*time.Second)
			w.publish(a, a.identity(), 0)
		},
		"a host loses an account's events during its check": func(w *world, a *account) {
			w.postAndWait(a)
			h := a.home
			lost := h.write(a)
			lost.invalid = true
			h.sendCommit(a, lost)
			w.runUntil(w.now + 2*time.Second) // the host has answered
			h.write(a)
			h.reset()
			w.runUntil(w.now + 20*time.Second)
			h.send(event.Event{Kind: event.Sync, DID: a.did, Rev: lost.Rev, Blocks: []byte(lost.block)})
		},
		"an account is inactive only while its host's list is read": func(w *world, a *account) {
			w.postAndWait(a)
			a.home.write(a)
			a.repo().status = deactivated
			a.home.reset()
			for lists := w.tally["list"]; w.tally["list"] == lists; w.runUntil(w.now + 100*ms) {
				w.post(w.accounts[hostCount-1], 1) // so the sweep waits for the stream
			}
			w.setStatus(a, model.Status{})
		},
		"commits that come a little late need no resync": func(w *world, a *account) {
			a.faulty = false
			for range 10 {
				w.postAndWait(a)
				w.sendLate(a)
				w.runUntil(w.now + 10*time.Second)
			}
		},
		"a cached answer hides a commit that was refused": func(w *world, a *account) {
			w.postAndWait(a)
			h := a.home
			h.cached[a.did] = h.answer(a.did)
			refused := h.write(a)
			refused.invalid = true
			h.sendCommit(a, refused)
			w.runUntil(w.now + 1500*ms)
			clear(h.cached)
		},
		"a resync overtakes the commit that shows an activation": func(w *world, a *account) {
			w.postAndWait(a)
			missed := a.home.write(a)
			a.home.reset()
			w.runUntil(w.now + time.Minute)
			w.setStatus(a, deactivated)
			a.repo().status = model.Status{}
			a.home.sendCommit(a, missed)
		},
		"a list is compared while the account is inactive": func(w *world, a *account) {
			w.postAndWait(a)
			a.home.write(a)
			a.home.reset()
			w.setStatus(a, deactivated)
			w.runUntil(w.now + time.Minute)
			w.setStatus(a, model.Status{})
		},
		"a held account is released while it is inactive": func(w *world, a *account) {
			release := w.hold(a)
			w.setStatus(a, deactivated)
			release()
			w.setStatus(a, model.Status{})
		},
		"a held account has a tombstone for a while": func(w *world, a *account) {
			release := w.hold(a)
			w.publish(a, model.Identity{}, 0)
			release()
			w.publish(a, a.identity(), 0)
		},
		"an account moves while its first commit is on its way": func(w *world, a *account) {
			w.spawn(w.life, func() { _, _ = w.leader.lookUp(a.did) })
			w.runUntil(w.now + time.Second)
			w.leader.directoryDownUntil = w.now + 2*time.Second
			w.postAndWait(a)
			moved := &repo{head: a.repo().head, key: a.repo().key}
			a.home = w.hosts[1]
			a.home.repos[a.did] = moved
			w.publish(a, a.identity(), 0)
			w.runUntil(w.now + 500*ms)
			w.leader.follow(w.now)
		},
		"the last status is replayed after the relay has corrected it": func(w *world, a *account) {
			w.postAndWait(a)
			w.setStatus(a, deactivated)
			last := a.home.stream[len(a.home.stream)-1]
			a.repo().status = model.Status{}
			w.post(a, 1)
			w.runUntil(w.now + 20*time.Second)
			a.home.send(last.Event)
		},
		"a host repeats an old event behind the last that was set aside": func(w *world, a *account) {
			w.postAndWait(a)
			a.faulty = false
			h := a.home
			h.sendCommit(a, w.sign(a, a.repo().head, w.newKey(), 0))
			w.setStatus(a, deactivated)
			w.setStatus(a, model.Status{})
			h.stream = append(h.stream, h.stream[len(h.stream)-2])
			for _, n := range w.nodes {
				n.restart()
			}
			w.post(a, 1)
		},
		"a host's calls show its stray commit for long after the return": func(w *world, a *account) {
			w.postAndWait(a)
			home, kept := a.home, *a.repo()
			moveTo := func(h *host) {
				h.repos[a.did], a.home = new(kept), h
				w.publish(a, a.identity(), 0)
				w.runUntil(w.now + time.Second)
			}
			moveTo(w.hosts[1])
			home.sendCommit(a, home.write(a))
			home.cached = map[string]policy.Answer{a.did: home.answer(a.did)}
			w.runUntil(w.now + time.Second)
			moveTo(home)
			w.post(a, 1)
			w.runUntil(w.now + 30*time.Second)
			home.cached = nil
		},
		"a reset stream has lost just as many events as were read, and goes on": func(w *world, a *account) {
			w.postAndWait(a)
			a.home.reset()
			w.post(a, 3)
			a.home.expired = a.home.seq
			w.post(w.accounts[hostCount-1], 1)
		},
		"a late commit follows those that a host with one subscription has set aside": func(w *world, a *account) {
			w.postAndWait(a)
			late := a.home.write(a)
			w.setAsideForGood(a)
			a.home.sendCommit(a, late)
		},
		"a pause follows them": func(w *world, a *account) {
			w.postAndWait(a)
			w.setAsideForGood(a)
			w.runUntil(w.now + 50*time.Second)
			w.setStatus(a, deactivated)
		},
		"a host repeats the deletion of a first try, which its fast clock dates after the move": func(w *world, a *account) {
			w.postAndWait(a)
			to := w.hosts[1]
			to.skew, to.repos[a.did] = time.Minute, &repo{status: model.Deleted}
			to.sendStatus(a)
			deletion := to.stream[len(to.stream)-1]
			w.moveAndWait(a, to)
			w.postAndWait(a)
			w.runUntil(w.now + 20*time.Second)
			to.send(deletion.Event)
		},
		"commits are in doubt at both ends of a round trip": func(w *world, a *account) {
			w.postAndWait(a)
			for _, h := range w.hosts[1:3] {
				h.callsFailUntil = w.now + 5*time.Second
				w.moveAndWait(a, h)
				w.postAndWait(a)
			}
			w.moveAndWait(a, w.hosts[1])
		},
		"a host loses events that were held up": func(w *world, a *account) {
			w.postAndWait(a)
			h, busy := a.home, w.accounts[hostCount-1]
			lost := h.write(a)
			lost.invalid = true
			h.sendCommit(a, lost)
			for range 20 {
				w.post(busy, 1)
				w.runUntil(w.now + 100*ms)
			}
			// The reader gets none of what follows.
			read, head := len(h.stream), busy.repo().head
			h.stalledUntil = w.now + 1500*ms
			for range 12 {
				w.post(busy, 1)
				w.runUntil(w.now + 100*ms)
			}
			h.stream, busy.repo().head = h.stream[:read], head
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := play(*first, sabotage{}, output(t), func(w *world) {
				w.build()
				w.runUntil(faultTime) // past the slow messages
				w.accounts[0].faulty = true
				story(w, w.accounts[0])
			})
			require.NoError(t, err)
		})
	}
}

// The relay is shown just what a quiet host shows whose last event has expired.
func TestASweepFindsAResetThatNoStreamShows(t *testing.T) {
	for _, interval := range []time.Duration{0, 45 * time.Second} {
		_, err := play(*first, sabotage{}, output(t), func(w *world) {
			w.sweepInterval = interval
			w.build()
			w.runUntil(faultTime)
			a := w.accounts[0]
			w.postAndWait(a)
			w.runUntil(w.now + time.Minute) // past the first sweep
			a.faulty = true
			a.home.reset()
			w.post(a, 3) // as many as before
			a.home.expired = a.home.seq
		})
		require.NoError(t, err)
	}
}

func (w *world) postAndWait(a *account) {
	w.post(a, 3)
	w.runUntil(w.now + time.Second)
}

// setAsideForGood has an account write under a key that is published late, at a host that takes one subscription.
func (w *world) setAsideForGood(a *account) {
	a.home.takesOne, a.repo().key = true, w.newKey()
	w.publish(a, a.identity(), 40*time.Second)
	w.post(a, 2)
}

func (w *world) moveAndWait(a *account, to *host) {
	to.repos[a.did], a.home = &repo{head: a.repo().head, key: a.repo().key}, to
	w.publish(a, a.identity(), 0)
	w.runUntil(w.now + time.Second)
}

func (w *world) setStatus(a *account, status model.Status) {
	a.repo().status = status
	a.home.sendStatus(a)
	w.runUntil(w.now + time.Second)
}

func (w *world) takeDown(a *account, lasting time.Duration) {
	w.moderate(control.Moderation{Action: control.TakeDownAccount, Subject: a.did}, lasting)
	w.runUntil(w.now + time.Second)
}

// hold has an account write while its host is full.
func (w *world) hold(a *account) (release func()) {
	const lasting = 10 * time.Second
	w.moderate(control.Moderation{Action: control.LimitHost, Subject: a.home.name, Accounts: new(int64(1))}, lasting)
	w.postAndWait(w.accounts[hostCount-1])
	w.postAndWait(a)
	if !w.leader.read(a.did).Held {
		failf("%s is not held", a)
	}
	return func() { w.runUntil(w.now + 2*lasting) }
}
