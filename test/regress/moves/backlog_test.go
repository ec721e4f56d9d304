//go:build regress

package moves

import (
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

var (
	writers = flag.Int("writers", 10, "accounts with a backlog, of each past")
	rounds  = flag.Int("rounds", 10, "commits in the backlog of each")
)

var pasts = map[string]past{
	"never moved":          {},
	"moved a year ago":     {moved: year},
	"returned a year ago":  {moved: year, returned: true},
	"moved an hour ago":    {moved: time.Hour},
	"returned an hour ago": {moved: time.Hour, returned: true},
}

func (p past) isRecent() bool { return p.moved != 0 && p.moved < 7*day }

// writeBacklog has accounts post in turn, over the last half hour.
func (w *world) writeBacklog(accounts []*account, rounds int) {
	for round := range rounds {
		w.ago = 30 * time.Minute * time.Duration(rounds-round) / time.Duration(rounds)
		for _, a := range accounts {
			a.post()
		}
	}
	w.ago = 0
}

// With no fault, consumers get just what the host has sent, whatever an account's past.
func TestABacklogIsTheSameWhateverItsAccountsPast(t *testing.T) {
	for name, p := range pasts {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			if *writers > referenceLimit/2 && p.isRecent() { // they would take hours
				w.host.limit = 0
			}
			accounts := w.accounts(*writers, p)
			w.writeBacklog(accounts, *rounds)
			w.start()
			w.addHost()
			w.requireAsSent(time.Minute+time.Duration(*writers**rounds)*time.Millisecond, accounts...)
			if asked, _ := w.host.counts(); !p.isRecent() {
				require.Zero(t, asked)
			}
		})
	}
}

// Within the week of a move no relay can date a pause that has ended, and an inactive account shows no head for the commits before it.
func TestStatusesAreTheSameWhateverTheirAccountsPast(t *testing.T) {
	harness.NeedsSimulation(t)
	scripts := []string{
		"deleted", "takendown", "deactivated", "handle", "post handle post", "post deactivated active post",
		"takendown active deactivated", "post post deactivated", "post deleted",
	}
	for name, p := range pasts {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			accounts := w.accounts(len(scripts), p)
			for i, a := range accounts {
				w.host.hold(a)
				w.ago = 30 * time.Minute
				a.play(scripts[i])
				if p.isRecent() {
					a.sent = withinTheWeek(a.sent)
				}
			}
			w.start()
			w.addHost()
			time.Sleep(3 * time.Minute)
			w.requireAsSent(0, accounts...)
		})
	}
}

// play sends an event a minute.
func (a *account) play(script string) {
	for step := range strings.FieldsSeq(script) {
		switch a.w.ago -= time.Minute; step {
		case "post":
			a.post()
		case "handle":
			a.setHandle("new.example.com")
		case "active":
			a.setStatus("")
		default:
			a.setStatus(step)
		}
	}
}

// withinTheWeek leaves out the pauses that have ended, and the commits before one that lasts. Only commits wait for a head, so they come last.
func withinTheWeek(sent []string) []string {
	isPause := func(word string) bool { return strings.HasPrefix(word, "inactive") }
	isCommit := func(word string) bool { return strings.HasPrefix(word, harness.Commit) }
	isNotice := func(word string) bool { return !isCommit(word) }
	notices := slices.DeleteFunc(slices.Clone(sent), func(word string) bool { return isCommit(word) || isPause(word) })
	if last := sent[len(sent)-1]; isPause(last) {
		return append(notices, last)
	}
	return append(notices, slices.DeleteFunc(sent, isNotice)...)
}

func TestAMirrorDatesTheMovesThatItImports(t *testing.T) {
	w := newWorld(t)
	accounts := w.accounts(10, past{moved: year})
	w.writeBacklog(accounts, 2)
	w.start("--directory-mirror")
	w.relay.AwaitOutput(t, "the directory is imported")
	w.addHost()
	w.requireAsSent(time.Minute, accounts...)
	asked, _ := w.host.counts()
	require.Zero(t, asked)
}
