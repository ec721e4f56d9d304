package access

import (
	"maps"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// maxAddresses bounds a book's memory at some 30 MB. The address that has been idle for longest starts afresh.
	maxAddresses = 1 << 17
	// A node's connections count for so long after its last report.
	connectionsLast = 3 * reportInterval
)

// Page is what is saved of a day. It names no address.
type Page struct {
	Day   model.Day
	Usage map[string]model.Usage
	Taken map[model.NodeID]Taken
}

// Taken is the last sheet that a page has from a node.
type Taken struct{ Process, Number uint64 }

// Book adds up the reports of all nodes. It reads no clock, and is safe for concurrent use.
type Book struct {
	mu        sync.Mutex
	page      Page
	changed   bool
	saved     map[model.NodeID]Taken
	addresses *simplelru.LRU[string, model.Usage]
	nodes     map[model.NodeID]*connections
}

type connections struct {
	reported time.Time
	byPayer  map[string]int64
}

// NewBook goes on from the page that was saved last, or from one that has only a day.
func NewBook(last Page) *Book {
	addresses, _ := simplelru.NewLRU[string, model.Usage](maxAddresses, nil) // fails only for a size below 1
	b := &Book{page: Page{last.Day, map[string]model.Usage{}, map[model.NodeID]Taken{}}, saved: last.Taken, addresses: addresses, nodes: map[model.NodeID]*connections{}}
	maps.Copy(b.page.Usage, last.Usage)
	maps.Copy(b.page.Taken, last.Taken)
	return b
}

// Take answers control.ReportUsage. The view says which nodes are down.
func (b *Book) Take(r *control.UsageReport, view *model.View, now time.Time) *control.UsageReply {
	b.mu.Lock()
	defer b.mu.Unlock()
	reply := &control.UsageReply{Day: b.page.Day, Taken: b.takeSheets(r), Payers: make([]control.PayerUsage, len(r.Asked))}
	if saved := b.saved[r.Node]; saved.Process == r.Process {
		reply.Saved = saved.Number
	}
	maps.DeleteFunc(b.nodes, func(id model.NodeID, c *connections) bool {
		node, _ := view.Node(id)
		return node.Down || now.Sub(c.reported) > connectionsLast
	})
	own := b.nodes[r.Node]
	delete(b.nodes, r.Node)
	if own == nil || r.Whole {
		own = &connections{byPayer: make(map[string]int64, len(r.Asked))}
	}
	for i, asked := range r.Asked {
		own.byPayer[asked.Payer], reply.Payers[i].Usage = asked.Count, b.usageOf(asked.Payer)
		for id, other := range b.nodes {
			reply.Payers[i].Elsewhere += other.byPayer[asked.Payer]
			if id < r.Node {
				reply.Payers[i].Ahead += other.byPayer[asked.Payer]
			}
		}
	}
	own.reported, b.nodes[r.Node], reply.Anonymous = now, own, b.page.Usage[model.Anonymous]
	return reply
}

// takeSheets returns the number of the last that it has. It passes over none that the node could still send.
func (b *Book) takeSheets(r *control.UsageReport) uint64 {
	last := r.Oldest - 1
	if taken := b.page.Taken[r.Node]; taken.Process == r.Process {
		last = max(last, taken.Number)
	}
	for _, sheet := range r.Sheets {
		if sheet.Number != last+1 {
			continue
		}
		for _, line := range sheet.Lines {
			name := billed(line.Payer)
			b.page.Usage[name] = b.page.Usage[name].Plus(line.Usage)
			if name != line.Payer {
				b.addresses.Add(line.Payer, b.usageOf(line.Payer).Plus(line.Usage))
			}
		}
		last++
		b.page.Taken[r.Node], b.changed = Taken{r.Process, last}, true
	}
	return last
}

func (b *Book) usageOf(payer string) model.Usage {
	if billed(payer) == payer {
		return b.page.Usage[payer]
	}
	used, _ := b.addresses.Get(payer)
	return used
}

// Page returns a copy of the one that is open.
func (b *Book) Page() Page {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.copyPage()
}

func (b *Book) copyPage() Page {
	return Page{b.page.Day, maps.Clone(b.page.Usage), maps.Clone(b.page.Taken)}
}

// Day is that of the open page.
func (b *Book) Day() model.Day {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.page.Day
}

// Save hands over the open page if it has changed, and opens another if the day has. The nodes may then drop their sheets.
// Calls must not overlap, and a book whose save has failed must not be used again.
func (b *Book) Save(today model.Day, save func(Page) error) error {
	b.mu.Lock()
	page, changed := b.copyPage(), b.changed
	b.changed = false
	if today != page.Day {
		b.page.Day, b.page.Usage = today, map[string]model.Usage{}
		b.addresses.Purge()
	}
	b.mu.Unlock()
	if !changed {
		return nil
	}
	if err := save(page); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.saved = page.Taken
	return nil
}
