// Command record checks a relay's feed with no code of the relay or the simulator. It follows each of some nodes through
// their faults, and then replays from each. All must give the same bytes at each seq, and each account's commits must chain.
//
//	record HOST:PORT...
package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

// quiet is the silence that ends the load, and patience the one that ends a connection.
const quiet, patience = 20 * time.Second, 2 * time.Second

type event struct {
	Seq              int64
	Repo, Rev, Since string
	sum              [sha256.Size]byte
}

var heard, head atomic.Int64

// follow reads from a cursor until done, and reconnects whatever happens.
func follow(addr string, done func(cursor int64) bool) (events []event) {
	for cursor := int64(0); !done(cursor); time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		conn, early, _, err := ws.Dial(ctx, fmt.Sprintf("ws://%s/xrpc/com.atproto.sync.subscribeRepos?cursor=%d", addr, cursor))
		if cancel(); err != nil {
			continue
		}
		stream := struct {
			io.Reader
			io.Writer
		}{conn, conn}
		if early != nil {
			stream.Reader = early
		}
		for !done(cursor) && conn.SetDeadline(time.Now().Add(patience)) == nil {
			frame, err := wsutil.ReadServerBinary(stream)
			if err != nil {
				break
			}
			var header any
			e := event{sum: sha256.Sum256(frame)}
			if body, err := cbor.UnmarshalFirst(frame, &header); err != nil || cbor.Unmarshal(body, &e) != nil || e.Seq == 0 {
				fmt.Printf("%s after seq %d: %q\n", addr, cursor, frame[:min(len(frame), 200)])
				continue
			}
			if events, cursor = append(events, e), e.Seq; cursor > head.Load() {
				head.Store(cursor)
				heard.Store(time.Now().UnixNano())
			}
		}
		conn.Close()
	}
	return events
}

// chain counts the commits, those that do not follow their account's last, and the seqs that do not rise.
func chain(events []event) (commits, breaks, disorder int) {
	revs := map[string]string{}
	for i, e := range events {
		if i > 0 && e.Seq <= events[i-1].Seq {
			disorder++
		}
		if e.Repo == "" {
			continue
		}
		if last, known := revs[e.Repo]; known && (e.Since != last || e.Rev <= last) {
			breaks++
		}
		revs[e.Repo] = e.Rev
		commits++
	}
	return commits, breaks, disorder
}

func main() {
	addrs := os.Args[1:]
	records := make([][]event, 2*len(addrs))
	ended := func(cursor int64) bool {
		return cursor > 0 && cursor >= head.Load() && time.Since(time.Unix(0, heard.Load())) > quiet
	}
	for round := range 2 { // live, and then replayed
		var readers sync.WaitGroup
		for i, addr := range addrs {
			readers.Go(func() { records[round*len(addrs)+i] = follow(addr, ended) })
		}
		readers.Wait()
	}
	sound := true
	for i, events := range records {
		commits, breaks, disorder := chain(events)
		same := slices.Equal(events, records[0])
		fmt.Printf("%s, replayed %t: %d events, %d commits, %d breaks, %d out of order, the same as the first: %t\n", addrs[i%len(addrs)], i >= len(addrs), len(events), commits, breaks, disorder, same)
		sound = sound && same && breaks+disorder == 0
	}
	if !sound {
		os.Exit(1)
	}
}
