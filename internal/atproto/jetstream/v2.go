package jetstream

import (
	"encoding/base64"
	"strconv"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
)

// The names of Jetstream's second version.
const (
	Namespace   = "network.bsky.jetstream."
	Method      = Namespace + "subscribeEvents"
	Subprotocol = "xrpc.v1.json"
)

const opening = `{"$type":"message","payload":{"$type":"` + Method + "#"

// AppendV2 is Append for the second version. Its clients drop a message whose seq is not above
// the last one, so the seq is the message's time in microseconds, which is also a valid cursor.
func (e *Event) AppendV2(dst []byte, i int, micros int64) []byte {
	kind := e.Kind(i)
	dst = strconv.AppendInt(append(appendName(dst, opening, kind.String()), `,"seq":`...), micros, 10)
	const layout = "2006-01-02T15:04:05.000000Z"
	date := time.UnixMicro(micros).UTC().AppendFormat(make([]byte, 0, len(layout)), layout)
	dst = append(appendName(appendName(appendName(dst, `,"did":"`, e.view.DID), `,"time":"`, date), `,"witnessedAt":"`, date), ',')
	if kind == event.Commit {
		return append(e.appendFields(dst, i), "}}"...)
	}
	dst = e.appendFields(append(appendName(dst, `"`, kind.String()), ":{"...), i)
	if kind == event.Sync {
		if whole, err := event.Parse(e.frame); err == nil { // a view may have the blocks of the ops in their place
			dst = append(base64.RawStdEncoding.AppendEncode(append(dst, `,"blocks":{"$bytes":"`...), whole.Blocks), `"}`...)
		}
	}
	return append(dst, "}}}"...)
}

// ProgressV2 says that a stream has sent or passed over everything up to a time.
func ProgressV2(micros int64) []byte {
	return append(strconv.AppendInt([]byte(opening+`info","name":"Progress","seq":`), micros, 10), "}}"...)
}

// NoticeV2 is a message of kind event.Info or event.Error.
func NoticeV2(kind event.Kind, name, message string) []byte {
	if kind == event.Error {
		return append(appendText(appendText(nil, `{"$type":"error","error":`, name), `,"message":`, message), '}')
	}
	return append(appendText(appendText(nil, opening+`info","name":`, name), `,"message":`, message), "}}"...)
}
