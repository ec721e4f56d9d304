package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"hash/maphash"
	"io"
	"log"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/cluster/model"
)

type replayer struct {
	Path     string   `arg:""`
	Edge     string   `default:"127.0.0.1:2470"`
	Segments int      `default:"1000000" help:"Use only the last so many."`
	Want     []string `default:"rare" enum:"rare,middling,posts,accounts,busy,subjects,random,all" help:"Consumers take these in turn."`
	Keys     int      `default:"100" help:"How many accounts or subjects each names."`
	Count    int      `default:"1" help:"Consumers, which begin at even steps through the window."`
	Apart    bool     `help:"Each ends where the next began, so that they share nothing."`
	Scan     bool     `help:"Then read the feed without a filter, and compare every byte."`
}

func (r replayer) Run() error {
	t, rows := load(r.Path)
	rows = rows[max(len(rows)-r.Segments, 0):]
	consumers, first, head := make([]*consumer, r.Count), rows[0].After+1, rows[len(rows)-1].Last
	for i := range consumers {
		step := (head + 1 - first) / model.Seq(r.Count)
		c := &consumer{traffic: t, filter: filterOf(r.Want[i%len(r.Want)], i, r.Keys), first: first + step*model.Seq(i), last: head}
		if consumers[i] = c; r.Apart {
			c.last = c.first + step - 1
		}
	}
	each(consumers, func(c *consumer) {
		for c.last >= c.first && !c.passes(c.at(c.last)) {
			c.last--
		}
	})
	began := time.Now()
	each(consumers, func(c *consumer) {
		c.read(r.Edge, func(_ model.Seq, _ happening, sum uint64) { c.sum.Add(sum) })
	})
	took := time.Since(began).Seconds()

	// Each message that a consumer should have had is taken off its count, and with a scan off its sum.
	var messages, sent int64
	for _, c := range consumers {
		messages, sent = messages+c.messages.Load(), sent+c.bytes
	}
	expect := func(seq model.Seq, h happening, sum uint64) {
		for _, c := range consumers {
			if c.first <= seq && seq <= c.last && c.passes(h) {
				c.messages.Add(-1)
				c.sum.Add(-sum)
			}
		}
	}
	var scans []*consumer
	for step := (head-first)/8 + 1; first <= head; first += step {
		scans = append(scans, &consumer{traffic: t, first: first, last: min(first+step-1, head)})
	}
	each(scans, func(scan *consumer) {
		if r.Scan {
			scan.read(r.Edge, expect)
			return
		}
		for seq := scan.first; seq <= scan.last; seq++ {
			expect(seq, t.at(seq), 0)
		}
	})
	for _, c := range consumers {
		if c.messages.Load() != 0 || r.Scan && c.sum.Load() != 0 {
			log.Fatalf("a consumer of %+v has other messages than a scan, and %d more", c.filter, c.messages.Load())
		}
	}
	fmt.Printf("%d segments, %d of %v/%d: %.2f s, %d messages, %.1f MB; ", len(rows), r.Count, r.Want, r.Keys, took, messages, float64(sent)/1e6)
	return nil
}

func each(consumers []*consumer, do func(*consumer)) {
	var all sync.WaitGroup
	for _, c := range consumers {
		all.Go(func() { do(c) })
	}
	all.Wait()
}

// numbers are those of some accounts. None stands for all.
type numbers struct{ first, count int }

func (n numbers) has(account int) bool {
	return n.count == 0 || account >= n.first && account < n.first+n.count
}

type filter struct {
	authors, subjects numbers
	collections       []string
}

func filterOf(want string, number, keys int) (f filter) {
	switch own := (numbers{number * keys % watched, keys}); want {
	case "accounts":
		f.authors = own
	case "busy":
		f.authors = numbers{watched, min(keys, busy)}
	case "subjects":
		f.subjects = own
	case "rare", "middling", "posts":
		f.collections = []string{map[string]string{"rare": rare, "middling": middling, "posts": posts}[want]}
	case "random":
		random, parts := rand.New(rand.NewPCG(uint64(number), uint64(keys))), 1+number%7
		some := func() numbers { return numbers{random.IntN(watched + 10*busy), 1 + random.IntN(keys)} }
		if parts&1 != 0 {
			f.authors = some()
		}
		if parts&2 != 0 {
			f.subjects = some()
		}
		if parts&4 != 0 {
			f.collections = []string{minor[random.IntN(len(minor))], []string{rare, middling, follows}[random.IntN(3)]}
		}
	}
	return f
}

func (f *filter) passes(h happening) bool {
	return f.authors.has(h.author) && (h.topic == identity || f.subjects.has(h.subject) && (f.collections == nil || slices.Contains(f.collections, h.topic)))
}

type consumer struct {
	traffic
	filter
	first, last model.Seq
	bytes       int64
	messages    atomic.Int64
	sum         atomic.Uint64 // of their hashes
}

func (c *consumer) query() string {
	query := url.Values{"cursor": {fmt.Sprint(c.first)}, "wantedCollections": c.collections}
	for name, n := range map[string]numbers{"wantedDids": c.authors, "wantedSubjects": c.subjects} {
		for i := range n.count {
			query.Add(name, didOf(n.first+i))
		}
	}
	return query.Encode()
}

var hashSeed = maphash.MakeSeed()

// read checks that seqs rise, that each is wanted, and that its message is of its account.
func (c *consumer) read(address string, got func(seq model.Seq, h happening, sum uint64)) {
	dialer := ws.Dialer{TLSConfig: &tls.Config{InsecureSkipVerify: true}}
	conn, early, _, err := dialer.Dial(context.Background(), "wss://"+address+"/subscribe?"+c.query())
	check(err)
	defer conn.Close()
	input, text := bufio.NewReaderSize(conn, 64<<10), make([]byte, 4<<10)
	if early != nil {
		input.Reset(early)
	}
	for reached := c.first - 1; reached < c.last; {
		header := must(ws.ReadHeader(input))
		message := text[:must(io.ReadFull(input, text[:header.Length]))]
		if header.OpCode == ws.OpPing {
			check(ws.WriteFrame(conn, ws.MaskFrame(ws.NewPongFrame(message))))
			continue
		} else if bytes.HasSuffix(message, []byte(`"progress"}`)) {
			continue
		}
		_, rest, _ := bytes.Cut(message, []byte(`"cursor":`))
		number, _, _ := bytes.Cut(rest, []byte(","))
		seq, _ := strconv.ParseInt(string(number), 10, 64) // 0 is refused
		h := c.at(seq)
		if seq <= reached || seq > c.last || !c.passes(h) || !bytes.HasPrefix(message[len(`{"did":"`):], []byte(didOf(h.author))) {
			log.Fatalf("after seq %d came %q", reached, message)
		}
		reached, c.bytes = seq, c.bytes+int64(len(message))
		c.messages.Add(1)
		got(seq, h, maphash.Bytes(hashSeed, message))
	}
}
