package blackbox

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/harness"
)

func TestRecordingOfReferenceHosts(t *testing.T) {
	t.Parallel()
	var final struct{ Heads map[string]harness.Head }
	require.NoError(t, json.Unmarshal(atptest.SharedFile(t, "reference-pds/final.json"), &final))
	for _, head := range final.Heads {
		if made := syntax.TID(head.Rev).Time(); time.Now().Before(made) {
			t.Skipf("skipped: the recording was made at %v, and a relay refuses revs from the future", made)
		}
	}

	p := newPlayer(t)
	p.play(t, atptest.Recording(t))
	history := p.feed.History()
	require.NoError(t, history.Check())
	for did, head := range final.Heads {
		require.Equal(t, head, history.Head(did), did)
		requireVerdicts(t, p.played[did], history.Of(did))
	}
	require.Len(t, p.played, len(final.Heads))
}

// played is a frame that a host has sent.
type played struct {
	line atptest.RecordedLine
	harness.Event
}

// allows reports whether the relay may emit an event for the frame.
func (p played) allows(e harness.Event) bool {
	same := assert.ObjectsAreEqual(p.Content, e.Content)
	resynced := e.Type == harness.Sync && e.Head == p.Head
	return map[string]bool{"deliver": same, "optional": resynced, "resync": resynced, "deliver-or-resync": p.isFolded(e)}[p.line.Expect]
}

// isFolded reports the frame's commit, with the net op in place of two on one path.
func (p played) isFolded(e harness.Event) bool {
	if len(p.Ops) != 2 {
		return false
	}
	want, net := p.Content, *p.Ops[0]
	if net.Cid = p.Ops[1].Cid; net.Action == "delete" {
		net.Action = "update"
	}
	if want.Ops = append(want.Ops[:0:0], &net); net.Cid == nil {
		want.Ops = nil
	}
	return assert.ObjectsAreEqual(want, e.Content)
}

func (p played) mustShow() bool { return p.line.Expect != "drop" && p.line.Expect != "optional" }

// match pairs an account's frames with the relay's events, in order. It returns the first of each that is left over.
func match(frames []played, events harness.History) (unmet *played, extra harness.History) {
	for _, frame := range frames {
		if len(events) > 0 && frame.allows(events[0]) {
			events = events[1:]
		} else if frame.mustShow() {
			return &frame, events
		}
	}
	return nil, events
}

func requireVerdicts(t *testing.T, frames []played, events harness.History) {
	t.Helper()
	unmet, extra := match(frames, events)
	if unmet != nil {
		t.Fatalf("line %d (%v) has the verdict %s, and the relay went on with %v", unmet.line.N, unmet.Event, unmet.line.Expect, extra)
	}
	require.Empty(t, extra, "no frame accounts for these events")
}

type player struct {
	directory *harness.Directory
	hosts     map[string]*harness.Host // by their URL in the recording
	relay     *harness.Node
	feed      *harness.Feed
	played    map[string][]played // by DID
	// unannounced has the accounts whose documents have changed since their last #identity.
	unannounced map[string]bool
}

func newPlayer(t *testing.T) *player {
	p := &player{directory: harness.NewDirectory(t), hosts: map[string]*harness.Host{}, played: map[string][]played{}, unannounced: map[string]bool{}}
	p.relay = harness.StartRelay(t, p.directory.URL, 1)[0]
	for _, recorded := range []string{"http://localhost:2583", "http://localhost:2584"} {
		p.hosts[recorded] = harness.NewHost(t)
		require.NoError(t, p.relay.RequestCrawl(t.Context(), p.hosts[recorded].Name))
	}
	p.feed = harness.Subscribe(t, p.relay.URL, 0)
	return p
}

func (p *player) play(t *testing.T, lines []atptest.RecordedLine) {
	for i, l := range lines {
		switch l.Kind {
		case "doc":
			p.publish(t, l)
		case "frame":
			var export []byte
			if i+1 < len(lines) && lines[i+1].Kind == "repo" {
				export = atptest.SharedFile(t, "reference-pds/"+lines[i+1].File)
			}
			p.send(t, l, export)
		}
	}
}

// send returns once the relay has emitted what it must. Until then the host stays at this frame, as its export does.
func (p *player) send(t *testing.T, l atptest.RecordedLine, export []byte) {
	before := len(p.feed.History())
	frame := played{l, p.hosts[l.Host].Send(t, l.Frame, export)}
	if frame.mustShow() && frame.Type != harness.Account {
		if p.unannounced[l.DID] && frame.HasHead() {
			p.played[l.DID] = append(p.played[l.DID], ownIdentity(l))
		}
		p.unannounced[l.DID] = false
	}
	p.played[l.DID] = append(p.played[l.DID], frame)
	if frame.mustShow() {
		p.feed.Await(t, fmt.Sprintf("line %d (%s)", l.N, l.Expect), func(h harness.History) bool { return slices.ContainsFunc(h[before:], frame.allows) })
	}
}

// publish first lets the relay judge the account's last frame. If that is a commit of the host that the document
// names, with a key that no earlier one had, it then becomes valid.
func (p *player) publish(t *testing.T, l atptest.RecordedLine) {
	if frames := p.played[l.DID]; len(frames) > 0 && frames[len(frames)-1].line.Expect == "drop" {
		last := frames[len(frames)-1]
		p.relay.AwaitCursor(t, p.hosts[last.line.Host].URL, last.Seq)
		if last.Type == harness.Commit && bytes.Contains(l.Doc, fmt.Appendf(nil, "%q", last.line.Host)) {
			last.line.Expect = "deliver"
			p.played[l.DID] = append(frames[:len(frames)-1], ownIdentity(l), last)
		}
	}
	document := l.Doc
	for recorded, host := range p.hosts {
		document = bytes.ReplaceAll(document, fmt.Appendf(nil, "%q", recorded), fmt.Appendf(nil, "%q", host.URL))
	}
	p.directory.Publish(l.DID, document)
	p.unannounced[l.DID] = len(p.played[l.DID]) > 0
}

// ownIdentity is the relay's own event for a change that no host has announced.
func ownIdentity(l atptest.RecordedLine) played {
	return played{atptest.RecordedLine{N: l.N, Expect: "deliver"}, harness.Event{Content: harness.Content{Type: harness.Identity, DID: l.DID}}}
}
