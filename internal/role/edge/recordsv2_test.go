package edge

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
)

// expectV2 builds each message as the lexicon describes it, from that of the first version.
func (l *listener) expectV2(records []record, wanted func(record) bool) {
	l.tb.Helper()
	for _, r := range records {
		if wanted != nil && !wanted(r) {
			continue
		}
		var first map[string]any
		require.NoError(l.tb, json.Unmarshal([]byte(r.text), &first))
		fields := first[r.Kind].(map[string]any)
		payload := map[string]any{r.Kind: fields}
		switch r.Kind {
		case "commit":
			payload = fields
		case "sync": // it comes with an entry's records, and this log has none
			continue
		}
		payload["$type"], payload["did"], payload["seq"] = "network.bsky.jetstream.subscribeEvents#"+r.Kind, r.DID, r.Micros
		payload["time"] = time.Unix(r.Micros/1e6, 0).UTC().Format("2006-01-02T15:04:05") + fmt.Sprintf(".%06dZ", r.Micros%1e6)
		payload["witnessedAt"] = payload["time"]
		want, err := json.Marshal(map[string]any{"$type": "message", "payload": payload})
		require.NoError(l.tb, err)
		require.JSONEq(l.tb, string(want), string(l.message()))
	}
}

func TestTheSecondVersionLiveAndInReplay(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	did := w.accounts[0].DID
	w.bustle(t, 2)
	first, wanted := w.listen(t, "/subscribe?cursor=0", offerDeflate), map[*listener]func(record) bool{}
	for query, test := range map[string]func(record) bool{
		"":                          nil,
		"&kinds=sync&kinds=account": func(r record) bool { return r.Kind == "sync" || r.Kind == "account" },
		"&collections=test.feed.*":  func(r record) bool { return r.Commit.Collection != "test.graph.follow" },
		"&kinds=commit&dids=" + did: func(r record) bool { return r.Kind == "commit" && r.DID == did },
	} {
		wanted[w.listen(t, "/v2?cursor=0&zstdDictionary=2027010801"+query, offerDeflate)] = test
		for _, offer := range []string{"", offerDeflate} {
			wanted[w.listen(t, "/v2?cursor=0"+query, offer)] = test
		}
	}
	w.bustle(t, 2)
	all := w.records(t, 0)
	first.expect(all, nil)
	for l, test := range wanted {
		l.expectV2(all, test)
	}
	for i := 0; i < len(all); i += 13 { // also within a commit
		w.listen(t, fmt.Sprint("/v2?cursor=", all[i].Micros), "").expectV2(all[i:min(i+3, len(all))], nil)
	}
}

func TestTheSecondVersionRefusesBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	w := startWorld(t, func(s *setup) { s.Quiet = 30 * time.Millisecond })
	for range 4 {
		w.emit(t, w.commit(w.accounts[0], 2, 100))
	}
	w.log.trim(2)
	for query, name := range map[string]string{
		fmt.Sprint("cursor=", testTimes.Micros(2)): "CursorTooOld", "cursor=24664288881": "InvalidRequest", "zstdDictionary=5": "UnknownZstdDictionary",
		"wantedDids=did:web:a.test": "InvalidRequest", "kinds=post": "InvalidRequest", "kinds=sync&collections=a.b.c": "InvalidRequest",
		"maxMessageSizeBytes=-1": "InvalidRequest", "compress=true": "InvalidRequest", "cursor=205507838767905": "CursorTooOld",
	} {
		request, response := httptest.NewRequest(http.MethodGet, "/v2?"+query, nil), httptest.NewRecorder()
		request.Header.Set("Upgrade", "websocket")
		w.ServeRecordsV2(response, request)
		require.Equal(t, http.StatusBadRequest, response.Code, query)
		require.Contains(t, response.Body.String(), name, query)
	}
	require.Empty(t, w.Consumers())

	conn, _, handshake, err := ws.Dialer{Protocols: []string{"other", "xrpc.v1.json"}}.Dial(t.Context(), "ws"+strings.TrimPrefix(w.server.URL, "http")+"/v2")
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, "xrpc.v1.json", handshake.Protocol)

	const info = `{"$type":"message","payload":{"$type":"network.bsky.jetstream.subscribeEvents#info",`
	l := w.listen(t, "/v2?cursor=0&kinds=commit", "")
	require.Contains(t, string(l.message()), info+`"name":"OutdatedCursor"`)
	l.expectV2(w.records(t, 2), nil)
	l.send(ws.NewTextFrame([]byte("{}")))
	require.Contains(t, string(l.message()), `{"$type":"error","error":"InvalidOptions","message":`)

	quiet := w.listen(t, "/v2?dids=did:web:quiet.test", "")
	w.emit(t, w.commit(w.accounts[0], 1, 100))
	require.Contains(t, string(quiet.message()), info+`"name":"Progress","seq":`)
}

func TestWhatJetstreamAcceptsIsAccepted(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	w.bustle(t, 1)
	for _, query := range []string{"compress=True", "compress=0", "cursor=0", strings.Repeat("wantedCollections=test.*&", 101)} {
		w.listen(t, "/subscribe?cursor=0&"+query, "").expect(w.records(t, 0), nil)
	}
	did := w.accounts[0].DID
	w.emit(t, w.commit(w.accounts[0], 1, 10))
	w.listen(t, "/subscribe?cursor=0"+strings.Repeat("&wantedDids="+did, 10_001), "").expect(w.records(t, 0), func(r record) bool { return r.DID == did })
}

func TestInvalidTextAndCloseFramesAreAnsweredAsTheRFCSays(t *testing.T) {
	t.Parallel()
	w := startWorld(t)
	closing := func(body string) ws.Frame { return ws.NewCloseFrame([]byte(body)) }
	for _, target := range []string{"/", "/subscribe", "/v2"} {
		for code, frames := range map[ws.StatusCode][]ws.Frame{
			1002: {closing("\x03"), closing("\x00\x00"), closing("\x03\xed"), closing("\x03\xee"), closing("\x03\xf7"), closing("\x13\x88")},
			1007: {closing("\x03\xe8\xff"), ws.NewTextFrame([]byte(`{"type":"` + "\xff" + `"}`)), deflated([]byte("\xc3"))},
			1000: {closing("\x03\xe8bye")}, 4000: {closing("\x0f\xa0")}, 0: {closing("")},
		} {
			for _, frame := range frames {
				l := w.listen(t, target, offerDeflate)
				l.send(frame)
				l.expectClose(l.frame(), code)
			}
		}
	}
}
