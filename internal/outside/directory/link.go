package directory

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/outside/outbound"
)

const (
	leastPingGap = time.Millisecond
	// pongPatience, plus three polls' time, is how long a ping may go unanswered.
	// Giving up is cheap, since polls take over at once.
	pongPatience  = 400 * time.Millisecond
	mostRedialGap = time.Minute
)

// link is one connection to /export/stream.
//
// A directory answers pings at once even while it replays a backlog. So a pong
// is a fence only after a poll that began once the link was open (checked), and
// once the link has delivered all that the polls have (seq).
type link struct {
	arrivals chan arrival
	close    context.CancelFunc
	socket   *outbound.Socket // nil until it is open
	checked  bool
	seq      int64

	pings, pongs uint64 // the number of the last one
	ticket       uint64 // of the last ping
	lastPing     time.Time
	pongDue      time.Time // while pings > pongs
}

// arrival has one field set.
type arrival struct {
	opened *outbound.Socket
	entry  entry
	pong   []byte
	err    error
}

func (c *Client) dial(ctx context.Context, after place) *link {
	ctx, cancel := context.WithCancel(ctx)
	l := &link{arrivals: make(chan arrival, pageSize), close: cancel, seq: after.Seq}
	deliver := func(a arrival) {
		select {
		case l.arrivals <- a:
		case <-ctx.Done():
		}
	}
	go func() { deliver(arrival{err: c.readStream(ctx, after, deliver)}) }()
	return l
}

func (c *Client) readStream(ctx context.Context, after place, deliver func(arrival)) error {
	socket, err := c.trusted.OpenSocket(ctx, c.url+"/export/stream?cursor="+after.String())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	deliver(arrival{opened: socket})
	for {
		kind, message, err := socket.Read(func(n int) []byte { return make([]byte, n) })
		if err != nil {
			return err
		}
		if kind == ws.OpPong {
			deliver(arrival{pong: message})
			continue
		}
		e, err := c.readEntry(message)
		if err != nil {
			return err
		}
		if e.seq == 0 {
			return errors.New("the stream sent an operation with no seq")
		}
		deliver(arrival{entry: e})
	}
}

// receive takes what has arrived as one update, and then serves its pongs.
func (f *follower) receive(first arrival) {
	l := f.link
	arrivals := []arrival{first}
	for range len(l.arrivals) {
		arrivals = append(arrivals, <-l.arrivals)
	}
	var (
		entries []entry
		pong    []byte
	)
	for _, a := range arrivals {
		switch {
		case a.opened != nil:
			l.socket = a.opened
		case a.entry.seq != 0:
			entries, l.seq = append(entries, a.entry), a.entry.seq
		case len(a.pong) == 16:
			pong = a.pong
		}
	}
	began := time.Now()
	f.apply(entries)
	l.pongDue = l.pongDue.Add(time.Since(began)) // a slow emit is not the directory's fault
	if pong != nil {
		l.pongs, l.pongDue, f.redials = binary.BigEndian.Uint64(pong), time.Now().Add(f.patience()), 0
		f.succeeded(min(binary.BigEndian.Uint64(pong[8:]), l.ticket))
	}
	if err := arrivals[len(arrivals)-1].err; err != nil {
		f.dropLink(err)
	}
}

// ping sends a ping if one is due, and returns how long to wait before it is called again.
func (f *follower) ping() time.Duration {
	l := f.link
	if l.pings > l.pongs && time.Now().After(l.pongDue) && len(l.arrivals) == 0 {
		f.dropLink(errors.New("no answer to a ping"))
		return 0
	}
	ticket, waiting := f.feed.tickets()
	gap := heartbeat
	if waiting && ticket > l.ticket {
		gap = leastPingGap
	}
	if wait := gap - time.Since(l.lastPing); wait > 0 {
		if l.pings > l.pongs {
			return min(wait, time.Until(l.pongDue))
		}
		return wait
	}
	if l.pings == l.pongs {
		l.pongDue = time.Now().Add(f.patience())
	}
	l.pings, l.ticket, l.lastPing = l.pings+1, ticket, time.Now()
	if err := l.socket.Ping(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.pings), ticket)); err != nil {
		f.dropLink(err)
		return 0
	}
	return time.Until(l.pongDue)
}

func (f *follower) patience() time.Duration { return pongPatience + 3*f.pollTook }

// dropLink falls back to polls, which also mend OutdatedCursor and ConsumerTooSlow.
func (f *follower) dropLink(cause error) {
	f.log.Debug("polling the directory, for want of its stream", "cause", cause)
	f.link.close()
	f.link = nil
	f.redialAt = time.Now().Add(max(outbound.RetryAfter(cause), min(leastPollGap<<min(f.redials, 20), mostRedialGap)))
	f.redials++
	if closed, ok := errors.AsType[*outbound.CloseError](cause); ok && closed.Reason == "FutureCursor" {
		f.log.Warn("the directory's feed has gone back; finding our place in it by time", "seq", f.at.Seq)
		f.seekTo = f.at.Millis - rewind.Milliseconds()
	}
}
