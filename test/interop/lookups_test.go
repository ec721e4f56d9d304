//go:build interop

package interop

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// noter writes notes at random.
type noter struct {
	*session
	chance *rand.Rand
	has    map[string]bool
}

func (n *network) newNoter(t *testing.T, number int) *noter {
	return &noter{n.createAccount(t, n.hosts[0], fmt.Sprint("noter", number)), rand.New(rand.NewPCG(uint64(number), 0)), map[string]bool{}}
}

// change commits so many writes to some of so many keys, whose first characters are of every kind.
func (s *noter) change(count, keys int) string {
	var writes []object
	for _, number := range s.chance.Perm(keys)[:count] {
		key, action := fmt.Sprint([]string{"k", "K", "3", "_", "~", "-", ":", "."}[number%8], number/8), "create"
		if s.has[key] {
			action = []string{"update", "delete"}[s.chance.IntN(2)]
		}
		w := write(action, key, s.chance.IntN(400))
		if s.has[key] = action != "delete"; s.has[key] {
			// No two are alike, since the reference PDS loses a block that two records share.
			maps.Copy(w["value"].(object), object{"number": s.chance.Int64N(1 << 52), "bytes": object{"$bytes": "AAEC"}, "list": []any{nil, true, "\u2028<"}})
		}
		writes = append(writes, w)
	}
	return s.commit(writes...)
}

func TestLookupsAnswerAsTheReferenceHostDoes(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 3)
	client := harness.FreeAddress(t)
	startNode(t, "lookups.js", strings.TrimPrefix(client, "127.0.0.1:")).AwaitOutput(t, "ready")
	answers := func(service string, s *noter, limit int) string {
		var text []byte
		query := url.Values{"service": {service}, "repo": {s.DID}, "limit": {fmt.Sprint(limit)}}
		require.NoError(t, harness.Call(t, "http://"+client, "", "?"+query.Encode(), nil, &text))
		return string(text)
	}
	// requireSame waits only while the relay says that it has no answer.
	requireSame := func(s *noter) {
		t.Helper()
		s.settle()
		limit, relay := 20+s.chance.IntN(81), n.nodes[s.chance.IntN(len(n.nodes))]
		var got string
		harness.Await(t, func() error {
			if got = answers(relay.URL, s, limit); strings.Contains(got, `"status":503`) {
				return fmt.Errorf("the relay answers %.300s", got)
			}
			return nil
		})
		require.Contains(t, got, `"uri":"at://`+s.DID)
		require.JSONEq(t, answers(s.host.url, s, limit), got)
	}
	requireRefused := func(s *noter, name string) {
		t.Helper()
		for _, relay := range n.nodes {
			got := answers(relay.URL, s, 100)
			require.NotContains(t, got, `"records"`)
			require.Contains(t, got, name)
		}
	}

	var noters []*noter
	for i := range 4 {
		noters = append(noters, n.newNoter(t, i))
		noters[i].change(150, 200)
		noters[i].settle()
	}
	n.nodes[1].Stop(t)
	n.nodes[1].Start(t, "--keep-records=all")
	harness.AwaitHealth(t, n.nodes...)
	harness.Await(t, func() error {
		_, err := n.nodes[1].Try(t, "backfill", notes)
		return err
	})
	troubles := []func(s *noter){
		func(s *noter) {
			s.loseNextCommit()
			s.change(20, 200)
		},
		func(s *noter) { s.session = s.migrate(n.hosts[1]) },
		func(s *noter) {
			s.deactivate()
			n.feed.AwaitStatus(t, s.DID, "deactivated")
			requireRefused(s, "RepoDeactivated")
			s.activate()
		},
		func(s *noter) {
			n.nodes[0].Do(t, "accounts", "redact", s.DID, "--yes", "--no-wait")
			requireRefused(s, "RepoTakendown")
			n.nodes[0].Do(t, "accounts", "restore", s.DID)
		},
	}
	for i, s := range noters {
		requireSame(s)
		for round := range 4 {
			if round == 2 {
				troubles[i](s)
			}
			s.change(1+s.chance.IntN(30), 200)
			requireSame(s)
		}
	}
}

func TestTheSignUpExampleMissesNoRecordOfAccountsThatWriteMeanwhile(t *testing.T) {
	t.Parallel()
	n := startNetworkWith(t, 1, []string{"--keep-records=all"})
	var noters []*noter
	for i := range 8 {
		noters = append(noters, n.newNoter(t, i))
		noters[i].change(200, 240) // three pages
	}
	program := exampleIn(t, "records.md", "A sign-up", "sign-up.mjs", "127.0.0.1:2470", n.nodes[0].Listen, "app.bsky.feed.post", notes)
	modules, err := filepath.Abs("testdata/node_modules")
	require.NoError(t, err)
	require.NoError(t, os.Symlink(modules, filepath.Join(filepath.Dir(program), "node_modules")))
	cmd := exec.Command("node", program)
	var signUps io.Writer
	signUps, err = cmd.StdinPipe()
	require.NoError(t, err)
	app := harness.StartProcess(t, "sign-up", cmd)
	awaitCopy := func(s *noter) {
		var want []string
		for name, cid := range s.host.records(t, s.DID) {
			want = append(want, path.Base(name)+","+cid)
		}
		slices.Sort(want)
		harness.Await(t, func() error {
			lines := regexp.MustCompile("(?m)^"+s.DID+" (.*)\n").FindAllStringSubmatch(app.Output(), -1)
			if len(lines) == 0 || lines[len(lines)-1][1] != strings.Join(want, " ") {
				return fmt.Errorf("the copy of %s is not its host's", s.name)
			}
			return nil
		})
	}

	// Each account writes from before its sign-up until just after it, so that no later write mends a record that was missed.
	for pair := range slices.Chunk(noters, 2) {
		var writers sync.WaitGroup
		for _, s := range pair {
			writers.Go(func() {
				for i := range 12 {
					if s.change(4, 240); i == 8 {
						_, err := fmt.Fprintln(signUps, s.DID)
						assert.NoError(t, err)
					}
				}
			})
		}
		writers.Wait()
		awaitCopy(pair[0])
	}
	noters[0].loseNextCommit()
	noters[0].change(10, 240)
	noters[0].change(1, 240)
	noters[1].deactivate()
	for _, s := range noters {
		awaitCopy(s)
	}
	noters[1].activate()
	awaitCopy(noters[1])
}
