package edge

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/role/edge/render"
	"driftwood.example/driftwood/test/atptest"
)

func TestSubjectsLiveAndFromFiles(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	alice, bob, star := w.accounts[0], w.accounts[1], w.accounts[2].DID
	many := url.Values{"wantedSubjects": manyDIDs(10_000, star)}.Encode()
	wanted := map[string][]string{
		"/subscribe?" + many: {"like", "follow", "edited", "name.test", "last"},
		"/subscribe?wantedSubjects=" + star + "&wantedCollections=test.feed.*&compress=true": {"like", "edited", "name.test", "last"},
		"/subscribe?wantedSubjects=" + star + "&wantedDids=" + bob.DID:                       {"follow", "edited", "last"},
		"/v2?kinds=commit&subjects=" + star:                                                  {"like", "follow", "edited", "last"},
		"/subscribe?requireHello=true":                                                       {"like", "follow", "edited", "name.test", "last"},
	}
	listen := func(more string) (check func()) {
		listeners := map[string]*listener{}
		for target := range wanted {
			if listeners[target] = w.listen(t, target+more, offerDeflate); strings.Contains(target, "Hello") {
				listeners[target].send(ws.NewTextFrame(update(jetstream.Options{WantedSubjects: []string{star}})))
			}
		}
		return func() {
			for target, names := range wanted {
				for _, name := range names {
					require.Contains(t, string(listeners[target].message()), `"`+name+`"`, "%.100s", target)
				}
			}
		}
	}
	write := func(a *atptest.Account, pathsAndTexts ...string) {
		var writes []atptest.Write
		for pair := range slices.Chunk(pathsAndTexts, 2) {
			writes = append(writes, atptest.Write{Path: pair[0], Record: atptest.Record(pair[1])})
		}
		w.emit(t, a.Commit(writes...).Frame(1))
	}
	live := listen("")
	write(alice, "test.feed.post/prose", "hello "+star, "test.feed.like/like", "at://"+star+"/test.feed.post/1", "test.feed.like/other", "at://"+bob.DID)
	write(w.accounts[2], "test.feed.post/own", "hello")
	write(bob, "test.graph.follow/follow", star, "test.feed.post/edited", "nobody")
	write(bob, "test.feed.post/edited", star)
	w.emit(t, alice.Commit(atptest.Write{Path: "test.feed.like/like"}).Frame(1), alice.IdentityFrame(1, "name.test"))
	write(bob, "test.feed.like/last", "at://"+star)
	live()
	require.Eventually(t, func() bool { return w.files.Find(render.Form{Records: true}, w.log.head()-1) != nil }, deadline, poll)
	w.cache.Tend(time.Now().Add(time.Minute), 0)
	listen("&cursor=0")()
}

func TestBadSubjectsAreRefused(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	for target, cause := range map[string]string{
		"/subscribe?wantedSubjects=alice.test": "one DID in each entry of its subjects", "/v2?subjects=did:web:a.test&kinds=account": "only commits",
		"/subscribe?subjects=did:web:a.test": "another feed", "/v2?wantedSubjects=did:web:a.test": "another feed", "/?wantedSubjects=did:web:a.test": "another feed",
		fmt.Sprint("/v2?", url.Values{"subjects": manyDIDs(10_001)}.Encode()): "10001 subjects",
	} {
		response := httptest.NewRecorder()
		bothFeeds(w.Edge).ServeHTTP(response, httptest.NewRequest(http.MethodGet, target, nil))
		require.Equal(t, http.StatusBadRequest, response.Code)
		require.Contains(t, response.Body.String(), cause)
	}
}
