package control

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// searchInterval replaces HeartbeatInterval once no leader has answered for searchAfter.
	searchAfter    = 2 * HeartbeatInterval
	searchInterval = 25 * time.Millisecond
	beatTimeout    = time.Second
)

// Run sends heartbeats until ctx ends.
func (c *Client) Run(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var unanswered sync.Map // by address, when the newest call began
	for {
		beat := c.heartbeat()
		beat.Clock, beat.Node.BadClock, beat.ViewVersion = time.Now(), c.ClockIsWrong(), c.View().Version
		last, _ := c.LastReply()
		beat.Unled = !last.Leading || last.Starting != ""
		addrs, pause := c.targets()
		for _, addr := range addrs {
			// A heartbeat waits for no other, but a slow voter is spared the extra ones of a search. One that is only distant keeps answering.
			if since, waiting := unanswered.Load(addr); waiting && beat.Clock.Sub(since.(time.Time)) < HeartbeatInterval && !c.justAnswered(addr) {
				continue
			}
			unanswered.Store(addr, beat.Clock)
			calls.Go(func() {
				memory.GrowStack()
				defer unanswered.CompareAndDelete(addr, beat.Clock)
				attempt, cancel := context.WithTimeout(ctx, beatTimeout)
				defer cancel()
				if beatReply, err := Beat.Call(attempt, c.net, addr, &beat); err == nil {
					c.absorb(addr, beat.Clock, *beatReply)
				}
			})
		}
		if !wait.Tick(ctx, pause) {
			return
		}
	}
}

func (c *Client) justAnswered(addr string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.answered[addr]) < HeartbeatInterval+searchInterval
}

// targets returns whom to call, and how long to wait before calling again.
func (c *Client) targets() ([]string, time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var addrs []string
	for _, n := range c.view.Nodes {
		if n.Voter {
			addrs = append(addrs, n.Addr)
		}
	}
	if c.leader != nil {
		addrs = append(addrs, c.leader.addr)
	}
	pause := HeartbeatInterval
	switch silence := time.Since(c.heard); {
	case silence > cutOffAfter || len(addrs) == 0:
		addrs = append(addrs, c.seeds...)
	case silence > searchAfter:
		pause = searchInterval
	}
	slices.Sort(addrs)
	return slices.Compact(addrs), pause
}

func (c *Client) absorb(addr string, asked time.Time, beatReply HeartbeatReply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answered[addr] = time.Now()
	if beatReply.Starting != "" && c.beatReply.Leading && c.beatReply.Starting == "" {
		return // the heartbeat said Unled, which is no longer so
	}
	changed := beatReply.Removed && !c.removed
	c.removed = c.removed || beatReply.Removed
	c.replacedBy = cmp.Or(c.replacedBy, beatReply.ReplacedBy)
	c.outlived = c.outlived || c.contradicts(&beatReply)
	newest := beatReply.Leading && (c.leader == nil || beatReply.Term > c.leader.term || beatReply.Term == c.leader.term && !asked.Before(c.asked))
	if view := beatReply.View; view != nil && c.takes(view, addr, newest) {
		c.view, changed = view, true
	}
	if newest {
		if c.leader == nil || beatReply.Term > c.leader.term {
			if c.leader != nil {
				c.leader.end()
			}
			leading, end := context.WithCancel(context.Background())
			c.leader, changed = &leader{addr: addr, term: beatReply.Term, leading: leading, end: end}, true
		}
		c.beatReply, c.asked, c.heard = beatReply, asked, time.Now()
		c.noteBounds(&beatReply.Bounds)
		if c.heard.Sub(asked) <= beatTimeout { // or the reply may have lain unread
			c.told.take(&beatReply, asked)
		}
	}
	if !maps.Equal(c.view.Shares, c.beatReply.Shares) {
		view := *c.view
		view.Shares, c.view = c.beatReply.Shares, &view
	}
	if changed {
		close(c.changed)
		c.changed = make(chan struct{})
	}
}

// takes reports whether a view replaces the client's. The leader's always does, even with a lower version, since
// the other may be from a log that was lost. Those of other nodes only help to find a leader.
func (c *Client) takes(view *model.View, from string, leadersNewest bool) bool {
	if leadersNewest {
		return view.Version != c.view.Version
	}
	return view.Version > c.view.Version && (time.Since(c.heard) > searchAfter || from == c.leader.addr)
}
