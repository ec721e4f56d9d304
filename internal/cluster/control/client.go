package control

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/incarnation"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// cutOffAfter outlasts an election, so that one does not look like a partition.
	cutOffAfter = time.Second
	// hungAfter is far more than a call takes to notice that it was cancelled.
	hungAfter  = 500 * time.Millisecond
	retryPause = 20 * time.Millisecond
)

// Client follows the cluster's view and leader. It is safe for concurrent use.
type Client struct {
	net       *rpc.Network
	heartbeat func() Heartbeat
	seeds     []string

	grants         atomic.Pointer[fetchedGrants]
	fetchingGrants *semaphore.Weighted

	mu         sync.Mutex
	view       *model.View
	beatReply  HeartbeatReply
	asked      time.Time            // for beatReply, which no answer to an earlier call replaces
	heard      time.Time            // from the leader
	answered   map[string]time.Time // by address, when a voter last did, leading or not
	leader     *leader
	removed    bool
	replacedBy *incarnation.Process
	furthest   Bounds // of any leader's reply
	outlived   bool
	changed    chan struct{}
	told       toldTime
}

// leader is one node's term as leader. Calls to it are cancelled when it ends,
// so that a leader that hangs holds nothing up.
type leader struct {
	addr    string
	term    uint64
	leading context.Context
	end     context.CancelFunc
}

// NewClient returns a client that finds the cluster through the seed addresses.
// Heartbeat describes this node; the client fills in Clock, Node.BadClock and ViewVersion.
func NewClient(net *rpc.Network, seeds []string, heartbeat func() Heartbeat) *Client {
	return &Client{
		net: net, seeds: seeds, heartbeat: heartbeat, view: &model.View{}, answered: map[string]time.Time{}, changed: make(chan struct{}),
		fetchingGrants: semaphore.NewWeighted(1),
	}
}

// View returns the newest known membership.
func (c *Client) View() *model.View {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.view
}

// LastReply returns the leader's last answer, and whether that is recent. If it is
// not, the node is cut off or there is no leader.
func (c *Client) LastReply() (beatReply HeartbeatReply, recent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.beatReply, time.Since(c.heard) < cutOffAfter
}

// LastHeard is when a leader was last known to have most voters behind it. One that is cut off goes on answering its own side for a while.
func (c *Client) LastHeard() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heard.Add(-c.beatReply.Unbacked)
}

// HearsMostVoters reports whether they have answered since a moment. If none of them leads, an election is under way.
func (c *Client) HearsMostVoters(since time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	heard := model.Count(c.view.Nodes, func(n model.Node) bool { return n.Voter && c.answered[n.Addr].After(since) })
	return 2*heard > model.Count(c.view.Nodes, func(n model.Node) bool { return n.Voter })
}

// Leader is the member that last answered as leader, or 0.
func (c *Client) Leader() model.NodeID {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.view.Nodes {
		if c.leader != nil && n.Addr == c.leader.addr && !n.Down {
			return n.ID
		}
	}
	return 0
}

// Removed reports whether the cluster has removed this node.
func (c *Client) Removed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.removed
}

// ReplacedBy is the process that has taken this one's place, or nil.
func (c *Client) ReplacedBy() *incarnation.Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.replacedBy
}

// Changed returns a channel that is closed when the view or the leader next changes.
func (c *Client) Changed() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.changed
}

// Call makes a call to the leader. Until ctx ends it repeats a call that did not
// reach one or was cut short, so a call may take effect twice.
func Call[Q, A any](ctx context.Context, c *Client, method rpc.Method[Q, A], request *Q) (*A, error) {
	for {
		addr, attempt, cancel, err := c.toLeader(ctx)
		if err != nil {
			return nil, err
		}
		reply, err := callOnce(attempt, c.net, method, addr, request)
		again := attempt.Err() != nil || errors.Is(err, ErrNotLeader) || errors.Is(err, rpc.ErrUnreachable)
		cancel()
		if err == nil {
			c.noteReply(reply)
		}
		if err == nil || !again {
			return reply, err
		}
		if !wait.Sleep(ctx, retryPause) {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

// callOnce leaves a call to this node behind if that outlasts its context, as it does in a read that hangs. Others end by themselves.
func callOnce[Q, A any](ctx context.Context, net *rpc.Network, method rpc.Method[Q, A], addr string, request *Q) (*A, error) {
	if addr != net.Addr() {
		return method.Call(ctx, net, addr, request)
	}
	var reply *A
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		memory.GrowStack()
		reply, err = method.Call(ctx, net, addr, request)
	}()
	if _, ended := wait.Receive(ctx, done); ended == nil {
		return reply, err
	}
	select {
	case <-done:
		return reply, err
	case <-time.After(hungAfter):
		return nil, ctx.Err()
	}
}

// CallOrGiveUp is Call for background work, which fails rather than wait for a leader without end.
func CallOrGiveUp[Q, A any](ctx context.Context, c *Client, method rpc.Method[Q, A], request *Q) (*A, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return Call(ctx, c, method, request)
}

// Open opens a stream to the leader, which fails when the leader changes.
// Cancel ctx to release it.
func Open[Q, A any](ctx context.Context, c *Client, stream rpc.Stream[Q, A]) (*rpc.Pipe[Q, A], error) {
	addr, attempt, cancel, err := c.toLeader(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, cancel)
	return stream.Open(attempt, c.net, addr)
}

// toLeader waits for a leader, and returns a context that ends with its term.
func (c *Client) toLeader(ctx context.Context) (string, context.Context, context.CancelFunc, error) {
	for {
		c.mu.Lock()
		l, changed := c.leader, c.changed
		c.mu.Unlock()
		if l != nil && ctx.Err() == nil {
			attempt, cancel := context.WithCancel(ctx)
			stop := context.AfterFunc(l.leading, cancel)
			return l.addr, attempt, func() { stop(); cancel() }, nil
		}
		if _, err := wait.Receive(ctx, changed); err != nil {
			if l == nil {
				err = errors.Join(err, errors.New("the cluster has no leader"))
			}
			return "", nil, nil, err
		}
	}
}

// Meet adds an address at which to look for the cluster.
func (c *Client) Meet(addr string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seeds = append(model.Without(c.seeds, addr), addr)
}
