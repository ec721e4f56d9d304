package edge

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

func (w *world) get(target string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	bothFeeds(w.Edge).ServeHTTP(response, httptest.NewRequest(http.MethodGet, target, nil))
	return response
}

func TestAPlainGetIsRefusedAsAnUpgradeWouldBe(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.RepeatDelay = time.Hour })
	w.log.add(4, 1, 100)
	w.log.trim(2)
	for range 3 {
		response := w.get(fmt.Sprint("/v2?cursor=", testTimes.Micros(1)))
		require.Equal(t, http.StatusBadRequest, response.Code)
		require.Contains(t, response.Body.String(), "CursorTooOld")
	}
	for _, target := range []string{fmt.Sprint("/v2?cursor=", testTimes.Micros(3)), "/v2", "/subscribe", "/"} {
		require.Equal(t, http.StatusUpgradeRequired, w.get(target).Code, target)
	}
	require.Empty(t, w.Consumers())
}

func TestAnotherFeedsParametersAreRefused(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	for path, names := range map[string][]string{
		"/":          {"wantedCollections", "collections", "dids", "kinds", "zstdDictionary"},
		"/subscribe": {"collections", "dids", "kinds", "zstdDictionary", "fromTime"},
		"/v2":        {"wantedCollections", "wantedDids", "requireHello", "fromTime"},
	} {
		for _, name := range names {
			response := w.get(path + "?" + name + "=a.b.c")
			require.Equal(t, http.StatusBadRequest, response.Code, path, name)
			require.Contains(t, response.Body.String(), name+" is a parameter of another feed")
		}
	}
}

func TestTheWholeFeedStartsAtATime(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	w.log.add(6, 3, 100)
	w.log.trim(3)
	for seq := model.Seq(4); seq <= 18; seq++ {
		at := testTimes.Micros(seq)
		w.connect(t, fmt.Sprint("fromTime=", at), seq-1).expectAll()
		date := time.UnixMicro(at + 1).In(time.FixedZone("", 3600)).Format(time.RFC3339Nano)
		w.connect(t, "fromTime="+url.QueryEscape(date), seq).expectAll()
	}
	future := w.connect(t, "fromTime=2100-01-01T00:00:00Z", 18)
	w.log.add(1, 2, 100)
	future.expectAll()

	expired := w.connect(t, fmt.Sprint("fromTime=", testTimes.Micros(2)), 20)
	expired.expectNotice(expired.frame(), event.Error, "OutdatedCursor")
	for _, query := range []string{"fromTime=", "fromTime=5", "fromTime=yesterday", "fromTime=1800000000", "fromTime=2027-01-01T00:00:00Z&cursor=5"} {
		require.Contains(t, w.get("/?"+query).Body.String(), "fromTime", query)
	}
}

// Stock clients save the time of every message, and come back with that or with that plus one.
func TestTheTimeOfAFirstNoticeSkipsNothing(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	w.log.add(4, 1, 100)
	w.log.trim(2)
	for _, cursor := range []int64{0, 1, 500, testTimes.Micros(1)} {
		notice := w.listen(t, fmt.Sprint("/subscribe?cursor=", cursor), "").record()
		require.NotEmpty(t, notice.Error.Name+notice.Info.Name)
		require.GreaterOrEqual(t, notice.Micros, int64(1e15), notice.text)
		require.Less(t, notice.Micros, testTimes.Micros(3), notice.text)
		if notice.Kind == "error" {
			require.Equal(t, "OutdatedCursor", w.listen(t, fmt.Sprint("/subscribe?cursor=", notice.Micros+1), "").record().Error.Name)
		}
	}
}

func TestConsumersAreToldOfAHaltOnceTheyHaveEveryEvent(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.haltNotice = 0 })
	w.bustle(t, 1)
	early := w.connect(t, "", w.log.since(0)[len(w.log.since(0))-1].seq)
	w.log.halted.Store(true)
	early.expectNotice(early.frame(), event.Info, "FeedHalted")

	all := w.records(t, 0)
	first, second := w.listen(t, "/subscribe?cursor=0", ""), w.listen(t, "/v2?cursor=0&kinds=commit", "")
	first.expect(all, nil)
	notice := first.record()
	require.Equal(t, "new events wait, because the directory does not answer", notice.Info.Message)
	require.Equal(t, all[len(all)-1].Micros, notice.Micros)
	second.expectV2(all, func(r record) bool { return r.Kind == "commit" })
	require.Contains(t, string(second.message()), `#info","name":"FeedHalted"`)

	w.log.halted.Store(false)
	early.expectNotice(early.frame(), event.Info, "FeedResumed")
	require.Equal(t, "FeedResumed", first.record().Info.Name)
	require.Contains(t, string(second.message()), `#info","name":"FeedResumed"`)
	w.bustle(t, 1)
	early.expectAll()
}
