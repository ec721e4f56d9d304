package port

import (
	"container/list"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/gather"
	"driftwood.example/driftwood/internal/system/places"
)

type listener struct {
	net.Listener
	places int
	fair   bool // addresses tell its clients apart, since no proxy stands for many
	lender *files.Slots
	large  *places.Places

	mu       sync.Mutex // taken before a connection's timing
	requests list.List  // of *conn, oldest first
	// loans has a timer for each borrowed slot, oldest first. One that runs out costs the oldest request its place, so no host waits longer.
	loans     []*time.Timer
	lingerers *simplelru.LRU[netip.Prefix, lingering]
}

// lingering is how long a client's large requests have lately taken. That counts for half after lingerMemory.
type lingering struct {
	spent time.Duration
	at    time.Time
}

const lingerMemory, mostLingerers = time.Minute, 1 << 14

// lingered adds to that, and returns it. It needs the lock.
func (l *listener) lingered(client netip.Prefix, more time.Duration) time.Duration {
	last, _ := l.lingerers.Peek(client)
	spent := more + time.Duration(float64(last.spent)*math.Exp2(-float64(time.Since(last.at))/float64(lingerMemory)))
	l.lingerers.Add(client, lingering{spent, time.Now()})
	return spent
}

func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: gather.Conn{TCPConn: accepted.(*net.TCPConn)}, listener: l}
	c.client = access.AddressGroup(c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
	for !l.enter(c) {
		time.Sleep(time.Millisecond)
	}
	return c, nil
}

func (l *listener) enter(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fair && l.requests.Len() >= l.places {
		l.evictFromLargestHolder()
	}
	for l.requests.Len() >= l.places+len(l.loans) && !l.borrow() {
		oldest := l.requests.Front().Value.(*conn)
		if oldest.queued || time.Since(oldest.since) < grace {
			return false
		}
		l.evict(oldest)
	}
	c.place, c.since = l.requests.PushBack(c), time.Now()
	return true
}

// evictFromLargestHolder gives no grace to the client with the most connections that await no answer, if it has several.
func (l *listener) evictFromLargestHolder() {
	var oldest *conn
	held, most := map[netip.Prefix]int{}, 2
	for at := l.requests.Back(); at != nil; at = at.Prev() {
		if c := at.Value.(*conn); !c.asking {
			held[c.client]++
			if held[c.client] >= most {
				oldest, most = c, held[c.client]
			}
		}
	}
	if oldest != nil {
		l.evict(oldest)
	}
}

// borrow takes at most half the slots, since a handshake has twice the memory of a stream.
func (l *listener) borrow() bool {
	if len(l.loans) >= l.lender.Size()/2 || !l.lender.TryTake() {
		return false
	}
	l.loans = append(l.loans, time.AfterFunc(headerTimeout, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.callInLoan()
	}))
	return true
}

func (l *listener) callInLoan() {
	if len(l.loans) > 0 {
		l.evict(l.requests.Front().Value.(*conn))
	}
}

// takeSlot takes one for a request that becomes a consumer, if need be from those that are lent.
func (l *listener) takeSlot(c *conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.renew(c)
	if l.lender.TryTake() {
		return true
	}
	l.callInLoan()
	return l.lender.TryTake()
}

// renew makes a request the newest.
func (l *listener) renew(c *conn) {
	c.since = time.Now()
	l.requests.MoveToBack(c.place) // this does nothing once it has left
}

func (l *listener) evict(c *conn) {
	l.leave(c)
	c.TCPConn.Close()
}

func (l *listener) leave(c *conn) {
	if !c.left.Swap(true) {
		l.requests.Remove(c.place)
		c.endRequest()
	}
	if len(l.loans) > max(0, l.requests.Len()-l.places) {
		l.loans[0].Stop()
		l.loans = l.loans[1:]
		l.lender.Release()
	}
}

// endRequest needs the listener's lock.
func (c *conn) endRequest() {
	if c.giveUp != nil {
		c.giveUp()
		c.listener.lingered(c.client, time.Since(c.grew))
	}
	if c.room != nil {
		c.room.Leave()
	}
	c.received, c.room, c.giveUp = 0, nil, nil
}

func (l *listener) changed(served net.Conn, state http.ConnState) {
	c := unwrap(served)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch c.asking = state == http.StateActive; {
	case c.left.Load():
	case state == http.StateHijacked || state == http.StateClosed:
		l.leave(c)
	case state == http.StateIdle: // its next request is a new one
		c.endRequest()
		l.renew(c)
	}
}
