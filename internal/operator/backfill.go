package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gobwas/ws/wsutil"
	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// A request is tried again for outageTime, since a backfill may take hours.
const outageTime, parallelBlocks = time.Minute, 8

type backfillCommand struct {
	reader
	Collections []string `arg:"" name:"collection" help:"An NSID, or a prefix such as app.bsky.graph.*."`
	Follow      bool     `env:"-" short:"f" help:"Go on with the live feed."`
	Cursor      int64    `env:"-" placeholder:"SEQ" help:"Print only what has changed after this seq."`

	telling sync.Mutex // guards the meter while blocks are downloaded
}

// recordLine is a message of Jetstream's second version, in brief.
type recordLine struct {
	Seq        int64           `json:"seq"`
	DID        string          `json:"did"`
	Operation  string          `json:"operation"` // or else sync or account
	Collection string          `json:"collection,omitempty"`
	Rkey       string          `json:"rkey,omitempty"`
	CID        string          `json:"cid,omitempty"`
	Record     json.RawMessage `json:"record,omitempty"`
	Account    json.RawMessage `json:"account,omitempty"`
	Note       string          `json:"note,omitempty"`
}

// errSkipped means that the live feed would go on behind a gap. The kept records have what that holds.
var errSkipped = errors.New("the live feed no longer reaches back to the cursor")

var changeKinds = []string{"commit", "sync", "account"}

func (*backfillCommand) Help() string {
	return "Apply the lines in order: create and update set a record, delete removes it, and sync or an inactive account removes all of the account's. " +
		"The relay must keep the collections: see --keep-records of serve."
}

func (c *backfillCommand) Run(ctx context.Context) error {
	c.Collections = strings.Split(strings.Join(c.Collections, ","), ",") // as --keep-records takes them
	if err := c.awaitImport(ctx); err != nil {
		return err
	}
	if err := c.snapshot(ctx); err != nil || !c.Follow {
		return err
	}
	for ctx.Err() == nil {
		err := c.follow(ctx)
		if errors.Is(err, errSkipped) {
			err = c.snapshot(ctx)
		}
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("%w: resume with --cursor %d", err, c.Cursor)
		}
		wait.Sleep(ctx, time.Second)
	}
	return nil
}

func (c *backfillCommand) xrpc(ctx context.Context, verb, method string, body []byte, answer any) error {
	request, err := http.NewRequestWithContext(ctx, verb, c.URL+"/xrpc/"+method, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if request.Header, err = c.header("backfill"); err != nil {
		return err
	}
	return c.send(request, answer)
}

func (c *backfillCommand) throughOutage(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		refusal, answered := errors.AsType[*wire.Error](err)
		final := answered && refusal.Status != http.StatusServiceUnavailable && refusal.Status != http.StatusTooManyRequests
		if err == nil || final || time.Since(began) > outageTime || !wait.Sleep(ctx, time.Second) {
			return err
		}
		c.telling.Lock()
		c.meter.update("waiting for the relay: %s", err)
		c.telling.Unlock()
	}
}

func (c *backfillCommand) awaitImport(ctx context.Context) error {
	for waited := false; ; waited = true {
		var status wire.Backfill
		ask := func() error { return c.xrpc(ctx, http.MethodGet, "_backfill?limit=1", nil, &status) }
		err := ask()
		if err != nil && waited { // a wrong --url fails at once
			err = c.throughOutage(ctx, ask)
		}
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(c.Collections, model.Patterns(status.Importing).Cover) {
			return nil
		} else if !waited {
			c.warn("waiting for the relay to import the records")
		}
		c.meter.update("imported %s of about %s accounts", count(status.Imported), count(status.Accounts))
		wait.Sleep(ctx, time.Second)
	}
}

func (c *backfillCommand) snapshot(ctx context.Context) error {
	request, printed := jetstream.PlanRequest{Collections: c.Collections, Kinds: changeKinds, AfterSeq: c.Cursor}, 0
	if c.Cursor == 0 {
		request.Kinds = changeKinds[:1]
	}
	var lacking jetstream.Lacking
	for request.BeforeSeq == nil || request.AfterSeq < *request.BeforeSeq {
		var plan jetstream.Plan
		body, _ := json.Marshal(request) // it has only texts and numbers
		if err := c.throughOutage(ctx, func() error { return c.xrpc(ctx, http.MethodPost, jetstream.Namespace+"planSnapshot", body, &plan) }); err != nil {
			return err
		}
		lacking = jetstream.Lacking{Accounts: max(lacking.Accounts, plan.Lacking.Accounts), Hosts: max(lacking.Hosts, plan.Lacking.Hosts), Records: plan.Lacking.Records}
		for some := range slices.Chunk(blockQueries(&plan), parallelBlocks) {
			texts := make([]bytes.Buffer, len(some))
			var downloads errgroup.Group
			for i, query := range some {
				downloads.Go(func() error { return c.download(ctx, query, &texts[i]) })
			}
			err := downloads.Wait()
			for i := 0; i < len(texts) && err == nil; i++ {
				printed += bytes.Count(texts[i].Bytes(), []byte("\n"))
				c.meter.clear()
				_, err = texts[i].WriteTo(c.out)
			}
			if err != nil {
				return fmt.Errorf("the output is incomplete: %w", err)
			}
			c.meter.update("printed %s lines", count(printed))
		}
		request.AfterSeq, request.BeforeSeq = plan.PlannedThroughSeq, &plan.SealedTipSeq
	}
	c.Cursor = max(c.Cursor, request.AfterSeq)
	c.warn("printed %s lines, up to --cursor %d", count(printed), c.Cursor)
	if lacking != (jetstream.Lacking{}) {
		c.warn("this may lack the records of %s accounts and %s hosts, which --follow or that cursor brings once the relay has them, and lacks %s records that cannot be kept: see %s/xrpc/_backfill",
			count(lacking.Accounts), count(lacking.Hosts), count(lacking.Records), c.URL)
	}
	return nil
}

func blockQueries(plan *jetstream.Plan) (queries []string) {
	for _, s := range plan.Segments {
		for _, blocks := range s.Blocks {
			for i := blocks.First; i <= blocks.Last; i++ {
				queries = append(queries, url.Values{"segment": {s.Name}, "blockIndex": {strconv.Itoa(i)}}.Encode())
			}
		}
	}
	return queries
}

func (c *backfillCommand) download(ctx context.Context, query string, lines io.Writer) error {
	var frame []byte
	read := download(func(body io.Reader) (err error) {
		frame, err = io.ReadAll(io.LimitReader(body, jetstream.MaxBlockBytes))
		return err
	})
	if err := c.throughOutage(ctx, func() error { return c.xrpc(ctx, http.MethodGet, jetstream.Namespace+"getBlock?"+query, nil, read) }); err != nil {
		return err
	}
	rows, err := jetstream.ReadBlock(frame)
	if err != nil {
		return err
	}
	for r := range rows {
		if err == nil && (r.HasRecord() || c.Cursor > 0) {
			err = writeJSON(lines, describeRow(r))
		}
	}
	return err
}

func describeRow(r *jetstream.Row) recordLine {
	line := recordLine{Seq: r.Seq, DID: string(r.DID), Operation: r.Kind.String(), Collection: string(r.Collection), Rkey: string(r.Rkey)}
	text, err := cbor.AppendJSON(nil, r.Payload, event.MaxSwelling*len(r.Payload)+event.SpareJSONBytes)
	if r.Kind == jetstream.AccountRow {
		line.Account = text
	} else if r.HasRecord() {
		line.CID, line.Record = cid.Sum(r.Payload).String(), text
		if err != nil {
			line.Record, line.Note = []byte("{}"), err.Error()
		}
	}
	return line
}

// follow returns nil when a connection ends.
func (c *backfillCommand) follow(ctx context.Context) error {
	query := url.Values{"collections": c.Collections, "kinds": changeKinds, "cursor": {fmt.Sprint(c.Cursor + 1)}}
	var conn io.Closer
	var feed io.ReadWriter
	if err := c.throughOutage(ctx, func() (err error) {
		conn, feed, err = c.dial(ctx, "backfill", jetstream.Method+"?"+query.Encode())
		return err
	}); err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for text, ended := wsutil.ReadServerText(feed); ended == nil; text, ended = wsutil.ReadServerText(feed) {
		if err := c.printMessage(text); err != nil {
			return err
		}
	}
	return nil
}

func (c *backfillCommand) printMessage(text []byte) error {
	var message struct {
		Error, Message string
		Payload        struct {
			recordLine
			Type          string `json:"$type"`
			Name, Message string
		}
	}
	if err := json.Unmarshal(text, &message); err != nil {
		return fmt.Errorf("a message of the feed is malformed: %w", err)
	}
	if name := message.Error + message.Payload.Name; name == "OutdatedCursor" || name == "Restored" {
		c.warn("%s", message.Message+message.Payload.Message)
		return errSkipped
	}
	line, kind := message.Payload.recordLine, strings.TrimPrefix(message.Payload.Type, jetstream.Method+"#")
	c.Cursor = max(c.Cursor, line.Seq)
	if kind != "commit" {
		line.Operation = kind
	}
	if notice := message.Message + message.Payload.Message; notice != "" {
		c.warn("%s", notice)
	} else if slices.Contains(changeKinds, kind) {
		return c.printJSON(line)
	}
	return nil
}
