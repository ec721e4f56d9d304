package operator

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/outside/outbound"
)

// opsShown is how many of a commit's ops fit on its line.
const opsShown = 3

type tailCommand struct {
	reader
	Cursor  *uint64  `env:"-" placeholder:"SEQ" help:"Start after this seq, or with 0 at the oldest event. By default, start now."`
	DID     []string `env:"-" name:"did" help:"Only this account's events. May be repeated."`
	Subject []string `env:"-" placeholder:"DID" help:"Only creates and updates whose record refers to this account. May be repeated."`
	Count   uint64   `env:"-" short:"n" placeholder:"N" help:"Stop after N events."`
}

func (c *tailCommand) Run(ctx context.Context) error {
	for flag, dids := range map[string][]string{"--did": c.DID, "--subject": c.Subject} {
		for _, did := range dids {
			if _, err := syntax.ParseDID(did); err != nil {
				return fmt.Errorf("%s: %q is not a DID", flag, did)
			}
		}
	}
	conn, feed, err := c.subscribe(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	if c.Cursor == nil {
		c.warn("waiting for new events; --cursor 0 starts at the oldest")
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := c.follow(feed); ctx.Err() == nil {
		return err
	}
	return nil
}

func (c *tailCommand) subscribe(ctx context.Context) (net.Conn, io.ReadWriter, error) {
	address := "com.atproto.sync.subscribeRepos"
	if c.Cursor != nil {
		address += fmt.Sprintf("?cursor=%d", *c.Cursor)
	}
	return c.dial(ctx, "tail", address)
}

func (r *reader) dial(ctx context.Context, command, method string) (net.Conn, io.ReadWriter, error) {
	header, err := r.header(command)
	if err != nil {
		return nil, nil, err
	}
	var refused error
	watched := new(watchedConn)
	conn, early, _, err := ws.Dialer{
		Timeout: r.http.Timeout,
		NetDial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dialPatiently(ctx, network, address)
			watched.Conn = conn
			return watched, err
		},
		Header: ws.HandshakeHeaderHTTP(header),
		OnStatusError: func(_ int, _ []byte, answer io.Reader) {
			if response, err := http.ReadResponse(bufio.NewReader(answer), nil); err == nil {
				defer response.Body.Close()
				refused = r.refusal(response)
			}
		},
	}.Dial(ctx, "ws"+strings.TrimPrefix(r.URL, "http")+"/xrpc/"+method)
	if err != nil {
		return nil, nil, cmp.Or(refused, r.unreachable(ctx, err))
	}
	watched.silence = feedSilence
	if early == nil { // otherwise it holds the first frames, and then reads on from conn
		early = bufio.NewReader(conn)
	}
	return conn, struct {
		io.Reader
		io.Writer
	}{early, conn}, nil
}

// feedSilence is over twice the time between the relay's pings.
const feedSilence = time.Minute

// watchedConn fails a read that brings nothing for some time, once that is set. A frozen node closes no connection.
type watchedConn struct {
	net.Conn
	silence time.Duration
}

func (c *watchedConn) Read(p []byte) (int, error) {
	if c.silence > 0 {
		_ = c.SetReadDeadline(time.Now().Add(c.silence)) // if that fails, so does the read
	}
	return c.Conn.Read(p)
}

func (c *tailCommand) follow(feed io.ReadWriter) error {
	var resume string
	for shown := uint64(0); c.Count == 0 || shown < c.Count; {
		frame, err := wsutil.ReadServerBinary(feed)
		if err != nil {
			return fmt.Errorf("the feed ended (%s)%s", outbound.Printable(err.Error()), resume)
		}
		ev, err := event.Parse(frame)
		switch {
		case err != nil:
			c.warn("passed over a frame: %s", err)
		case ev.Kind == event.Error:
			return fmt.Errorf("the relay ended the feed: %s", outbound.Printable(ev.Name+": "+ev.Message))
		case ev.Kind == event.Info:
			c.warn("%s: %s", ev.Name, ev.Message)
		case c.narrow(ev):
			shown, resume = shown+1, fmt.Sprintf(": resume with --cursor %d", ev.Seq)
			line := describeEvent(ev)
			if err := c.show(line, row(line.String())); err != nil {
				return err
			}
		}
	}
	return nil
}

// narrow drops the ops that are not wanted, and reports whether the event is.
func (c *tailCommand) narrow(ev *event.Event) bool {
	if len(c.DID) > 0 && !slices.Contains(c.DID, ev.DID) {
		return false
	}
	if len(c.Subject) == 0 {
		return true
	}
	_, blocks, _ := car.Sections(nil, ev.Blocks) // a record that is not found refers to nobody
	ev.Ops = slices.DeleteFunc(ev.Ops, func(op event.Op) bool {
		if len(op.CID) == 0 {
			return true
		}
		record, _ := car.Find(blocks, op.CID)
		for did := range jetstream.Subjects(record.Data) {
			if slices.Contains(c.Subject, string(did)) {
				return false
			}
		}
		return true
	})
	return len(ev.Ops) > 0
}

type eventLine struct {
	Seq    int64     `json:"seq"`
	Time   time.Time `json:"time"`
	Kind   string    `json:"kind"`
	DID    string    `json:"did"`
	Rev    string    `json:"rev,omitempty"`
	Ops    []opLine  `json:"ops,omitempty"`
	Handle string    `json:"handle,omitempty"`
	Active *bool     `json:"active,omitempty"`
	Status string    `json:"status,omitempty"`
}

type opLine struct {
	Action string `json:"action"`
	Path   string `json:"path"`
}

func describeEvent(ev *event.Event) eventLine {
	line := eventLine{Seq: ev.Seq, Time: ev.Time, Kind: ev.Kind.String(), DID: ev.DID, Handle: ev.Handle, Status: ev.Status}
	if ev.Rev != 0 {
		line.Rev = ev.Rev.String()
	}
	if ev.Kind == event.Account {
		line.Active = &ev.Active
	}
	line.Ops = wire.List(ev.Ops, func(op event.Op) opLine { return opLine{op.Action.String(), string(op.Path)} })
	return line
}

func (l eventLine) String() string {
	details := []string{l.Rev, l.Handle}
	if l.Active != nil {
		details = append(details, fmt.Sprintf("active=%t", *l.Active), l.Status)
	}
	for _, op := range l.Ops[:min(len(l.Ops), opsShown)] {
		details = append(details, op.Action+" "+op.Path)
	}
	if len(l.Ops) > opsShown {
		details = append(details, fmt.Sprintf("and %d more", len(l.Ops)-opsShown))
	}
	details = slices.DeleteFunc(details, func(text string) bool { return text == "" })
	return fmt.Sprintf("%d  %s  %-8s  %s  %s", l.Seq, l.Time.Local().Format("15:04:05.000"), l.Kind, l.DID, strings.Join(details, "  "))
}
