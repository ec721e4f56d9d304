package consumer

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/klauspost/compress/zstd"

	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/frame"
)

// Snapshot is what a client asks of Jetstream's archive.
type Snapshot struct {
	Collections []string `json:"collections,omitempty"`
	Kinds       []string `json:"kinds,omitempty"`
	DIDs        []string `json:"dids,omitempty"`
	Shard       string   `json:"shard,omitempty"`
	AfterSeq    int64    `json:"afterSeq,omitempty"`
	BeforeSeq   int64    `json:"beforeSeq,omitempty"`
}

// Plan returns the queries of all its blocks, and the cursor at which to go on live.
func (s Snapshot) Plan(ctx context.Context, edge string) (blocks []string, tip int64, err error) {
	for {
		var page struct {
			SealedTipSeq, PlannedThroughSeq int64
			Segments                        []struct {
				Name   string
				Blocks []struct{ First, Last int }
			}
		}
		request, _ := json.Marshal(s) // it has only texts and numbers
		answer, err := callJetstream(ctx, http.MethodPost, edge, "planSnapshot", request)
		if err == nil {
			err = json.Unmarshal(answer, &page)
		}
		if err != nil {
			return nil, 0, err
		}
		for _, segment := range page.Segments {
			for _, run := range segment.Blocks {
				for i := run.First; i <= run.Last; i++ {
					blocks = append(blocks, fmt.Sprint("segment=", url.QueryEscape(segment.Name), "&blockIndex=", i))
				}
			}
		}
		if s.AfterSeq, s.BeforeSeq = page.PlannedThroughSeq, page.SealedTipSeq; s.AfterSeq >= s.BeforeSeq {
			return blocks, s.BeforeSeq, nil
		}
	}
}

// FetchBlock takes one of a plan's queries.
func FetchBlock(ctx context.Context, edge, query string) ([]frame.Row, error) {
	packed, err := callJetstream(ctx, http.MethodGet, edge, "getBlock?"+query, nil)
	if err != nil {
		return nil, err
	}
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // the option is valid
	defer decoder.Close()
	block, err := decoder.DecodeAll(packed, nil)
	if err != nil {
		return nil, err
	}
	return frame.ReadBlock(block)
}

func callJetstream(ctx context.Context, verb, edge, method string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, verb, edge+"/xrpc/network.bsky.jetstream."+method, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	client := http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{TLSClientConfig: certs.Client(), DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.300s", response.Status, answer)
	}
	return answer, err
}

// backfill keeps to its plan through failures, as stock clients do, and takes each block from the edge that it is at.
func (a *App) backfill(ctx context.Context, edge string) (err error) {
	if a.tip == 0 {
		a.blocks, a.tip, err = Snapshot{Collections: a.Collections}.Plan(ctx, edge)
	}
	for ; len(a.blocks) > 0; a.blocks = a.blocks[1:] {
		rows, err := FetchBlock(ctx, edge, a.blocks[0])
		if err != nil {
			return err
		}
		a.mu.Lock()
		for _, row := range rows {
			a.copy.Apply(row, false)
		}
		a.mu.Unlock()
	}
	return err
}
