package event

import "driftwood.example/driftwood/internal/atproto/cbor"

// ProgressFrame returns an #info which says that a filtered stream has passed a seq.
func ProgressFrame(seq int64) []byte {
	body := cbor.AppendInt(cbor.AppendText(cbor.AppendMap(appendHeader(nil, Info), 2), "seq"), seq)
	return appendText(body, "name", "Progress")
}
