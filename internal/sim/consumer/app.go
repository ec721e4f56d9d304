package consumer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/klauspost/compress/zstd"

	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/scenario"
)

// App keeps a copy from the second version of the records feed, as a stock client does: it begins at the oldest
// event, resumes at the seq of its last event, and ignores its progress. It is safe for concurrent use.
type App struct {
	scenario.App
	// The blocks that are left of its backfill, and the end of that. They belong to Run.
	blocks []string
	tip    int64

	mu          sync.Mutex
	copy        Copy
	lastFailure error
}

// NewApp returns an application with an empty copy.
func NewApp(spec scenario.App) *App {
	return &App{App: spec, copy: Copy{Accounts: map[string]*Held{}}}
}

// Inspect shows the copy, which does not change meanwhile, and why the last connection ended.
func (a *App) Inspect(look func(c *Copy, lastFailure error)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	look(&a.copy, a.lastFailure)
}

// Run reads one edge after another until ctx ends.
func (a *App) Run(ctx context.Context, urls []string, edge int) {
	for ; pace.Sleep(ctx, roundPause) == nil; edge++ {
		err := a.read(ctx, urls[edge%len(urls)])
		a.mu.Lock()
		a.lastFailure = err
		a.mu.Unlock()
	}
}

func (a *App) read(ctx context.Context, edge string) error {
	if a.Backfill {
		if err := a.backfill(ctx, edge); err != nil {
			return err
		}
	}
	first := true
	all := func(int) bool { return true }
	cursor := max(a.copy.Last, a.tip) // only this goroutine changes the copy
	return a.follow(ctx, edge, cursor, all, func(row frame.Row, unreadable error) error {
		defer func() { first = first && row.DID == "" }()
		return a.apply(row, unreadable, first)
	})
}

// Accompany takes the application's messages on a connection of its own until that ends, and gives a sample of their ages.
// The first event is in it.
func (a *App) Accompany(ctx context.Context, edge string) (ages []time.Duration, err error) {
	const sampleEvery = 499
	sampled := func(count int) bool { return len(ages) == 0 || count%sampleEvery == 0 }
	err = a.follow(ctx, edge, 0, sampled, func(row frame.Row, unreadable error) error {
		if row.DID != "" {
			ages = append(ages, time.Since(time.UnixMicro(row.Seq)))
		}
		return unreadable
	})
	return ages, err
}

// follow parses the messages that wanted picks by their count.
func (a *App) follow(ctx context.Context, edge string, cursor int64, wanted func(int) bool, take func(frame.Row, error) error) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	query := url.Values{"collections": a.Collections, "cursor": {strconv.FormatInt(cursor, 10)}}
	expand := func(message, _ []byte) ([]byte, error) { return message, nil }
	if a.Zstd {
		decoder, id, err := fetchDictionary(ctx, edge)
		if err != nil {
			return err
		}
		defer decoder.Close()
		query.Set("zstdDictionary", fmt.Sprint(id))
		expand = decoder.DecodeAll
	}
	dialer := ws.Dialer{Timeout: 2 * quickPatience, TLSConfig: certs.Client(), Protocols: []string{"xrpc.v1.json"}}
	conn, early, _, err := dialer.Dial(ctx, "ws"+strings.TrimPrefix(edge, "http")+"/xrpc/"+frame.SecondVersion+"?"+query.Encode())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	messages := newStream(&socket{ctx: ctx, conn: conn, early: early, patience: dialer.Timeout})
	for count := 1; ; count++ {
		message, err := messages.next()
		if err != nil {
			return err
		} else if !wanted(count) {
			continue
		}
		var row frame.Row
		if message, err = expand(message, nil); err == nil {
			row, err = frame.ReadRow(message)
		}
		if err := take(row, err); err != nil {
			return err
		}
	}
}

func (a *App) apply(row frame.Row, unreadable error, first bool) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case unreadable != nil:
		a.copy.broken("after seq %d: %v", a.copy.Last, unreadable)
	case row.Error != "":
		return errors.New(row.Error)
	default:
		a.copy.Apply(row, first)
	}
	return nil
}

func fetchDictionary(ctx context.Context, edge string) (decoder *zstd.Decoder, id uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*quickPatience)
	defer cancel()
	dictionary, err := callJetstream(ctx, http.MethodGet, edge, "getZstdDictionary", nil)
	if err == nil {
		decoder, err = zstd.NewReader(nil, zstd.WithDecoderDicts(dictionary))
	}
	if err != nil {
		return nil, 0, fmt.Errorf("the dictionary: %w", err)
	}
	return decoder, binary.LittleEndian.Uint32(dictionary[4:]), nil
}
