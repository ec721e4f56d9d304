package entries

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/entry"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

// This file sends an entry's pieces. They share a line with batches that wait for the directory, so many are on their way at once.

// flying is a piece on its way. The rest is set once it has been judged.
type flying struct {
	judged chan struct{}
	piece  *model.Piece
	now    model.Debtor
	err    error
}

func (f *flying) isJudged() bool {
	select {
	case <-f.judged:
		return true
	default:
		return false
	}
}

// pay sends a whole entry. No piece outlasts it.
func (j *job) pay(ctx context.Context, w *watched, records *Records, debtor *control.Debtor) error {
	defer records.Close()
	basis, of := records.Head, (*model.Head)(nil)
	if records.Named {
		basis, of = debtor.Head, &records.Head
	}
	err := w.use(func(c *entry.Copy) {
		c.StandIn(records.Patch, of)
		if records.Salvaged {
			c.Spare()
		}
		if records.Whole {
			c.Complete()
		}
		c.Begin(basis, records.Signed)
	})
	for err == nil {
		step, last, unsent := j.sendPieces(ctx, w, records)
		switch err = unsent; {
		case err != nil:
		case step == entry.AwaitFeed:
			err = j.awaitFeed(ctx, last.now, last.piece.Basis)
		case step == entry.Done && last.piece.Last:
			return nil
		default:
			return errOutdated
		}
	}
	return err
}

// sendPieces returns at the first that leads to another step than going on, once those behind it have been judged too.
func (j *job) sendPieces(ctx context.Context, w *watched, records Rows) (step entry.Step, last *flying, err error) {
	var flight []*flying
	defer func() {
		for _, f := range flight {
			<-f.judged
		}
	}()
	for err == nil && step == entry.GoOn {
		if len(flight) == 0 || !flight[0].isJudged() && w.mayCut() {
			if last, err = j.sendPiece(ctx, w, records); err == nil {
				flight = append(flight, last)
			}
			continue
		}
		last, flight = flight[0], flight[1:]
		<-last.judged
		if err = last.err; err == nil {
			err = w.use(func(c *entry.Copy) { step = c.Settle(last.now) })
		}
	}
	return step, last, err
}

// sendPiece returns once the piece has been cut.
func (j *job) sendPiece(ctx context.Context, w *watched, records Rows) (*flying, error) {
	for !j.offline && !j.line.HasSpareRoom(j.host) && wait.Sleep(ctx, rereads.Most) {
		if j.places.IsWanted() { // the room may take a retention to return
			return nil, errGaveWay
		}
	}
	passTurn, err := j.pacer.take(ctx, j.turn)
	if err != nil {
		return nil, err
	}
	defer passTurn(0)
	if err := feed(w, records); err != nil {
		return nil, err
	}
	if err := j.inFlight.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	beatReply, _ := j.Control.LastReply()
	j.sent.Store(true)
	f, wasCut := &flying{judged: make(chan struct{})}, make(chan error, 2)
	cut := func() (*model.Piece, model.Payload, int) {
		var stored *event.Piece
		if w.use(func(c *entry.Copy) { f.piece, stored = c.Cut() }) != nil {
			return nil, nil, 0
		}
		j.rows.Add(float64(f.piece.Rows))
		cost := entry.Cost(stored)
		passTurn(entry.Pause(cost, beatReply.DiskShare.Free, 1+int(j.others.Load())))
		payload := model.Payload(nil).AppendPiece(stored)
		j.stored += int64(len(payload))
		wasCut <- nil
		return f.piece, payload, cost
	}
	go func() {
		defer close(f.judged)
		defer j.inFlight.Release(1)
		f.now, f.err = j.line.SendPiece(ctx, j.host, cut)
		wasCut <- cmp.Or(f.err, errOutgrown) // which is read only if nothing was cut
	}()
	return f, <-wasCut
}

// feed reads the rows that a copy needs for its next piece. Commits do not wait for the disk meanwhile.
func feed(w *watched, records Rows) error {
	var hungry bool
	if err := w.use(func(c *entry.Copy) { hungry = c.Hungry() }); err != nil || !hungry {
		return err
	}
	var rows []event.Row
	for !entry.Full(rows) {
		row, err := records.Next()
		if errors.Is(err, io.EOF) {
			return w.use(func(c *entry.Copy) { c.Supply(rows, true) })
		} else if err != nil {
			return err
		}
		rows = append(rows, row)
	}
	return w.use(func(c *entry.Copy) { c.Supply(rows, false) })
}

// awaitFeed returns once the account's head in the feed has reached a rev, or its debt has changed. If that takes long, it has the account checked.
func (j *job) awaitFeed(ctx context.Context, last model.Debtor, basis model.Head) error {
	moved := time.Now()
	for pause := rereads.First; last.Head.Rev < basis.Rev; pause = rereads.Next(pause) {
		wait.Sleep(ctx, pause)
		now, err := j.read(ctx)
		switch {
		case err != nil || now.Debt != last.Debt:
			return err
		case now.Head != last.Head:
			last, moved = now.Debtor, time.Now()
		case time.Since(moved) > feedPatience:
			_, err := control.Call(ctx, j.Control, control.Suspect, &control.Suspicion{Host: j.host, DIDs: []string{j.did}, Reason: errAheadOfIt.Error()})
			return cmp.Or(err, errAheadOfIt)
		}
	}
	return nil
}
