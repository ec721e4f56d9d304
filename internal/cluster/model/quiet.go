package model

// FilterID names a choice of messages of a records feed, alike on every node.
type FilterID [16]byte

// QuietSpan is a stretch of the log in which a filter has no message. It outlasts the first of its events,
// and so proves that a cursor which has expired has missed nothing.
type QuietSpan struct {
	_      struct{} `cbor:",toarray"`
	Filter FilterID
	// From is the lowest time cursor that is owed no message up to Through.
	From    int64
	Through Seq
}
