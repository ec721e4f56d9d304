package model

// FeedMark names an operation in the directory's change feed. All but its Seq is the same at every server of that directory.
type FeedMark struct {
	Seq    int64  `json:"seq,omitempty"`
	Millis int64  `json:"time"`
	DID    string `json:"did"`
	CID    string `json:"cid"`
}
