package consumer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/gobwas/httphead"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsflate"

	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// maxDIDsInURL is the longest list that a consumer of records puts in its URL.
const maxDIDsInURL = 100

// saysHello reports whether the consumer sends its filters as its first message.
func saysHello(spec Spec) bool { return spec.Records && spec.DIDs+spec.Subjects > maxDIDsInURL }

func (s Spec) readHeader(data []byte) (frame.Header, error) {
	if s.Records {
		return frame.ReadLineHeader(data)
	}
	return frame.ReadHeader(data)
}

// dial opens the spec's feed at an edge. The connection closes when ctx ends.
func dial(ctx context.Context, edge string, spec Spec, cursor int64, patience time.Duration, secure *tls.Config) (*socket, error) {
	dialer := ws.Dialer{Timeout: patience, TLSConfig: secure}
	if spec.Compress == scenario.Deflate {
		dialer.Extensions = []httphead.Option{wsflate.Parameters{}.Option()}
	}
	conn, early, agreed, err := dialer.Dial(ctx, address(edge, spec, cursor))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if len(agreed.Extensions) != len(dialer.Extensions) {
		return nil, errors.New("the relay declined permessage-deflate")
	}
	s := &socket{ctx: ctx, conn: conn, early: early, patience: patience, compress: spec.Compress, filtered: spec.Filtered()}
	if !saysHello(spec) {
		return s, nil
	}
	hello, err := json.Marshal(map[string]any{"type": "options_update", "payload": filters(spec)})
	if err != nil {
		return nil, err
	}
	return s, s.send(ws.NewTextFrame(hello))
}

func filters(spec Spec) url.Values {
	wanted := url.Values{"wantedDids": spec.WantedDIDs(), "wantedCollections": append([]string{}, spec.Collections...)}
	for _, subject := range spec.WantedSubjects() {
		wanted.Add("wantedSubjects", record.SubjectDID(subject))
	}
	return wanted
}

func address(edge string, spec Spec, cursor int64) string {
	query := url.Values{"requireHello": {"true"}}
	if !saysHello(spec) {
		query = filters(spec)
	}
	if cursor >= 0 {
		query.Set("cursor", strconv.FormatInt(cursor, 10))
	}
	if spec.Key != "" {
		query.Set("key", spec.Key)
	}
	if spec.Shard.Of > 1 {
		query.Set("shard", fmt.Sprintf("%d/%d", spec.Shard.Index, spec.Shard.Of))
	}
	switch spec.Compress {
	case scenario.Zstd:
		query.Set("compress", "true")
	case scenario.Deflate:
		query.Set("compress", "deflate")
	}
	path := "/xrpc/com.atproto.sync.subscribeRepos?"
	if spec.Records {
		path = "/subscribe?"
	}
	return "ws" + strings.TrimPrefix(edge, "http") + path + query.Encode()
}
