package main

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/test/atptest"
	"driftwood.example/driftwood/test/fakewindow"
)

const (
	accounts = 15_000_000
	// Filters name only the watched accounts, which are as busy as any.
	watched = 10_000
	// The next so many write the rare collection: a million events in 72 hours.
	busy = 100
	// With proofs, this account has one event in every segment.
	everywhere = watched + accounts
	// A thin segment keeps the events that the narrow filters can want.
	fullEvents, thinEvents = 24_700, 98
	segmentTime            = 4114 * time.Millisecond

	identity, rare, middling, posts, follows = "#identity", "org.example.rare.entry", "app.bsky.graph.listitem", "app.bsky.feed.post", "app.bsky.graph.follow"
)

var minor = func() (names []string) {
	for i := range 100 {
		names = append(names, fmt.Sprintf("org.example.app%d.thing", i))
	}
	return names
}()

// traffic is a function of the seq, so that a consumer can check what it gets.
type traffic struct{ Thin, Proofs bool }

type happening struct {
	topic           string
	author, subject int
}

func (t traffic) perSegment() model.Seq {
	if t.Thin {
		return thinEvents
	}
	return fullEvents
}

func (t traffic) at(seq model.Seq) happening {
	var random rand.PCG
	random.Seed(uint64(seq), 0x9e3779b97f4a7c15*uint64(seq))
	draw := func(n int) int { return int(random.Uint64() % uint64(n)) }
	h := happening{"app.bsky.feed.like", watched + draw(accounts), watched + draw(1+draw(1+draw(accounts)))}
	switch n := draw(int(t.perSegment())); {
	case t.Proofs && seq%fullEvents == fullEvents/2:
		h.author = everywhere
	case n < 49:
		h.topic, h.subject = identity, -1
	case n < 65:
		h.topic, h.author = rare, watched+draw(busy)
	case n < 82:
		h.author = draw(watched)
	case n < thinEvents:
		h.subject = draw(watched)
	case n < 271:
		h.topic = middling
	case n < 900:
		h.topic = minor[draw(1+draw(1+draw(1+draw(len(minor)))))]
	case n < 3370:
		h.topic = posts
	case n < 6500:
		h.topic = follows
	case n < 9000:
		h.topic = "app.bsky.feed.repost"
	}
	return h
}

var lower32 = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567")

func didOf(account int) string {
	sum := sha256.Sum256(binary.AppendUvarint(nil, uint64(account)))
	return "did:plc:" + lower32.EncodeToString(sum[:15])
}

func (t traffic) event(seq model.Seq) segment.Event {
	since := segmentTime / time.Duration(t.perSegment()) * time.Duration(seq)
	h, at := t.at(seq), time.Unix(1.7e9, 0).Add(since)
	did, rev := didOf(h.author), tid.TID(at.UnixMicro()<<10)
	ev := &event.Event{Kind: event.Identity, DID: did}
	if h.topic != identity {
		noise := sha512.Sum512(binary.AppendVarint(nil, seq))
		signed := cbor.AppendBytes(texts(cbor.AppendMap(nil, 6), "did", did, "rev", rev.String(), "sig"), noise[:])
		signed = cbor.AppendInt(texts(append(texts(cbor.AppendCID(texts(signed, "data"), new(cid.Sum(noise[1:]))), "prev"), cbor.Null...), "version"), 3)
		row := event.Row{Path: h.topic + "/" + (rev - tid.TID(noise[0])<<10).String(), Record: h.record(at, noise)}
		ev = fakewindow.Commit(did, rev, signed, row)
		if t.Proofs {
			proof := make([]byte, 2450)                            // what a real one compresses to
			_, _ = rand.NewChaCha8([32]byte(noise[:])).Read(proof) // it never fails
			ev.Blocks = atptest.CAR(ev.Commit, signed, row.Record, proof[:1200], make([]byte, 1600), proof[1200:])
		}
		ev.Since, ev.PrevData = rev-tid.TID(binary.LittleEndian.Uint64(noise[8:])>>20), cid.Sum(noise[2:])
	}
	return segment.Event{Seq: seq, Time: since, Wall: at.UnixMicro(), StoredEvent: fakewindow.Stored(ev, at)}
}

func (h happening) record(at time.Time, noise [64]byte) []byte {
	record := cbor.AppendMap(nil, 3)
	if h.topic == posts {
		record = texts(cbor.AppendMap(nil, 4), "text", fmt.Sprintf("%x", noise))
	}
	if record = texts(record, "$type", h.topic, "subject"); h.topic == follows {
		record = texts(record, didOf(h.subject))
	} else {
		key := tid.TID(at.UnixMicro()<<10) - tid.TID(binary.LittleEndian.Uint64(noise[:])>>18)
		record = cbor.AppendCID(texts(cbor.AppendMap(record, 2), "cid"), new(cid.Sum(noise[3:])))
		record = texts(record, "uri", "at://"+didOf(h.subject)+"/"+posts+"/"+key.String())
	}
	return texts(record, "createdAt", at.UTC().Format("2006-01-02T15:04:05.000Z"))
}

func texts(dst []byte, texts ...string) []byte {
	for _, text := range texts {
		dst = cbor.AppendText(dst, text)
	}
	return dst
}
