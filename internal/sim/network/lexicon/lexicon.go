// Package lexicon invents records in the shapes that are common on the public network. Nothing in them is real.
// Map keys are written in DAG-CBOR's order: shorter ones first.
package lexicon

import (
	"math/rand/v2"

	"driftwood.example/driftwood/internal/sim/network/dagcbor"
	"driftwood.example/driftwood/internal/sim/network/mst"
)

// Append appends a record of the key's collection. The same key and random state give the same bytes.
func Append(b []byte, key mst.Key, random rand.PCG) []byte {
	collection, at := key.Split()
	w := writer{b: b, random: random, at: at, name: key.Collection()}
	switch collection {
	case mst.Like:
		w.reaction(17)
	case mst.Repost:
		w.reaction(40)
	case mst.Follow, mst.Block:
		w.open(3).field("$type", w.name).key("subject").did()
		w.createdAt()
	case mst.Post:
		w.post()
	case mst.Status:
		w.open(5).field("$type", w.name).key("embed").external()
		w.field("status", "app.bsky.actor.status#live").createdAt()
		w.key("durationMinutes").number(240)
	default:
		w.open(3).key("item").open(3).key("artists").list(1).open(1).key("artistName").prose(12)
		w.key("duration").number(400)
		w.key("trackName").prose(20)
		w.field("$type", w.name).createdAt()
	}
	return w.b
}

// reaction writes a like or a repost. Some say through whose repost the post was found.
func (w *writer) reaction(percentVia int) {
	via := w.chance(percentVia)
	w.open(3 + count(via))
	if via {
		w.key("via").reference(mst.Repost)
	}
	w.field("$type", w.name).key("subject").reference(mst.Post)
	w.createdAt()
}

var languages = [...]string{"en", "en", "en", "en", "en", "ja", "ja", "de", "es", "pt"}

func (w *writer) post() {
	embed, reply, facets := w.chance(30), w.chance(47), w.chance(30)
	w.open(4 + count(embed) + count(reply) + count(facets)).key("text").prose(10 + w.below(280))
	w.field("$type", w.name)
	if embed {
		w.key("embed").embed()
	}
	w.key("langs").list(1).key(languages[w.below(len(languages))])
	if reply {
		w.key("reply").thread()
	}
	if facets {
		w.key("facets").facets(1 + w.below(2))
	}
	w.createdAt()
}

// thread names the same post twice for half of all replies, which answer the first of a thread.
func (w *writer) thread() {
	direct := w.chance(50)
	before := w.random
	w.open(2).key("root").reference(mst.Post)
	if direct {
		w.random = before
	}
	w.key("parent").reference(mst.Post)
}

func (w *writer) embed() {
	if w.chance(60) {
		w.external()
		return
	}
	w.open(2).field("$type", "app.bsky.embed.images").key("images").list(1).open(3).field("alt", "").key("image").blob()
	w.key("aspectRatio").open(2).key("width").number(2000)
	w.key("height").number(2000)
}

func (w *writer) external() {
	w.open(2).field("$type", "app.bsky.embed.external").key("external").open(4).key("uri").address()
	w.key("thumb").blob()
	w.key("title").prose(20 + w.below(60))
	w.key("description").prose(20 + w.below(90))
}

func (w *writer) facets(n int) {
	w.list(n)
	for range n {
		w.open(2).key("index").open(2).key("byteEnd").number(300)
		w.key("byteStart").number(10)
		w.key("features").list(1).open(2).key("uri").address()
		w.field("$type", "app.bsky.richtext.facet#link")
	}
}

func (w *writer) blob() {
	digest := w.digest()
	w.open(4).key("ref")
	w.b = dagcbor.Link(w.b, &digest)
	w.b[len(w.b)-dagcbor.CIDLen+1] = rawCodec
	w.key("size").number(1_000_000)
	w.field("$type", "blob").field("mimeType", "image/jpeg")
}

func count(present bool) int {
	if present {
		return 1
	}
	return 0
}
