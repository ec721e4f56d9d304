// Package billing keeps the book of what consumers have used, and saves it in the state. It enforces nothing.
package billing

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// saveTurns of a second lie between saves. A page of 10,000 keys has 300 KB.
const saveTurns = 15

// Leader does the job for one term. It is safe for concurrent use.
type Leader struct {
	*leading.Term
	book   func() (*access.Book, error)
	saving sync.Mutex
}

// New reads nothing until it is needed.
func New(term *leading.Term) *Leader {
	l := &Leader{Term: term}
	l.book = sync.OnceValues(l.open)
	return l
}

// open takes yesterday's page if today has none, since it says which sheets are saved.
func (l *Leader) open() (*access.Book, error) {
	today := model.DayOf(l.Now())
	page, err := l.read(today)
	if err == nil && page.Taken == nil {
		page, err = l.read(today - 1)
		page.Day, page.Usage = today, nil
	}
	return access.NewBook(page), err
}

func (l *Leader) read(day model.Day) (page access.Page, _ error) {
	data, err := l.State.Usage(day)
	if data == nil {
		return access.Page{Day: day}, err
	}
	err = codec.Unmarshal(data, &page)
	return page, err
}

// Report answers control.ReportUsage.
func (l *Leader) Report(_ context.Context, r *control.UsageReport) (*control.UsageReply, error) {
	book, err := l.book()
	if err != nil {
		return nil, err
	}
	reply := book.Take(r, l.State.Summary().View, time.Now())
	if r.Last {
		return reply, l.save()
	}
	return reply, nil
}

// Usage answers control.GetUsage.
func (l *Leader) Usage(_ context.Context, day *model.Day) (*map[string]model.Usage, error) {
	book, err := l.book()
	if err != nil {
		return nil, err
	}
	if book.Day() == *day {
		return new(book.Page().Usage), nil
	}
	page, err := l.read(*day)
	return &page.Usage, err
}

// Duty saves the book, and turns its page at midnight.
func (l *Leader) Duty() leading.Duty {
	return leading.Every(leading.TickInterval, leading.OneIn(saveTurns, l.save), func() error {
		book, err := l.book()
		if err != nil || book.Day() == model.DayOf(l.Now()) {
			return err
		}
		return l.save()
	}).Later()
}

// save fails only as the term ends.
func (l *Leader) save() error {
	book, err := l.book()
	if err != nil {
		return err
	}
	l.saving.Lock()
	defer l.saving.Unlock()
	return book.Save(model.DayOf(l.Now()), func(page access.Page) error {
		_, err := l.Commit(l.Ctx, &state.Command{Usage: &state.UsagePage{Day: page.Day, Data: codec.Marshal(&page)}})
		return err
	})
}
