package sequencer

import (
	"context"
	"hash/crc32"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/window"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts"
	"driftwood.example/driftwood/internal/system/wait"
)

// stepPause is the least time between two steps of one release, which so has 1,500 commits a second at most.
const stepPause = 20 * time.Millisecond

// releaseLine orders the commands that wait for the load window. A host has one at the front at a time, so its thousands keep no other host waiting.
type releaseLine struct {
	hosts [256]chan struct{} // by a hash of the name
	front chan struct{}
}

func newReleaseLine() *releaseLine {
	l := &releaseLine{front: make(chan struct{}, 1)}
	for i := range l.hosts {
		l.hosts[i] = make(chan struct{}, 1)
	}
	return l
}

// await returns once admits, which only the first in line calls, has been true.
func (l *releaseLine) await(ctx context.Context, host string, admits func() bool) error {
	for _, place := range []chan struct{}{l.hosts[uint8(crc32.ChecksumIEEE([]byte(host)))], l.front} {
		select {
		case place <- struct{}{}:
			defer func() { <-place }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for !admits() {
		if !wait.Sleep(ctx, stepPause/4) {
			return ctx.Err()
		}
	}
	return nil
}

// admitRelease takes the bytes that a command is expected to let out, if the window has room.
func (p *pressure) admitRelease(expected int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.window.Refill(time.Now())
	admits := p.window.Admits(window.Released, &p.released)
	if admits {
		p.window.Enter(expected)
		p.window.Spend(window.Released, expected, &p.released)
	}
	return admits
}

// noteReleased corrects that by what the command has let out.
func (p *pressure) noteReleased(expected, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.window.Enter(-expected)
	p.window.Refund(window.Released, expected, &p.released)
	p.window.Pass(window.Released, bytes, &p.released)
}

// commitRelease is Commit for a command that may let out parked commits.
func (o *leadership) commitRelease(ctx context.Context, host string, expected int, c *state.Command) (*state.Result, error) {
	if err := o.releases.await(ctx, host, func() bool { return o.pressure.admitRelease(expected) }); err != nil {
		return nil, err
	}
	result, err := o.Commit(o.Ctx, c)
	released := 0
	if err == nil {
		released = result.Released
	}
	o.pressure.noteReleased(expected, released)
	return result, err
}

func (o *leadership) conclude(ctx context.Context, f *model.Finding) (*model.Account, error) {
	if err := o.identities.Confirm(ctx, f); err != nil {
		return nil, err
	}
	var result *state.Result
	var err error
	if f.Basis.Parked > 0 && (f.Kind == model.Resynced || f.Kind == model.Named) {
		result, err = o.commitRelease(ctx, f.Basis.Identity.Host, accounts.StepBytes(f.Basis.Parked), &state.Command{Finding: f})
	} else {
		result, err = o.Commit(ctx, &state.Command{Finding: f})
	}
	for err == nil && result.More > 0 { // also if the caller hangs up
		wait.Sleep(o.Ctx, stepPause)
		result, err = o.commitRelease(o.Ctx, f.Basis.Identity.Host, result.More, &state.Command{Finding: f})
	}
	if err != nil {
		return nil, err
	}
	return &result.Account, nil
}

// releaseListed lets out the parked commits that need no resync, and have had no room so far.
func (o *leadership) releaseListed() (err error) {
	for err == nil && o.State.Summary().Releasing > 0 && wait.Sleep(o.Ctx, stepPause) {
		_, err = o.commitRelease(o.Ctx, "", 0, &state.Command{ReleaseMore: true})
	}
	return err
}
