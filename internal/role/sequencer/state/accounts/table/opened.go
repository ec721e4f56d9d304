package table

// Opened holds the rows that one Apply works on, unpacked. An unknown DID has the zero Row.
type Opened[Row any] struct {
	Table    *Table
	Decode   func(*Row, []byte) error
	AppendTo func(*Row, []byte) []byte

	byDID   map[string]*slot[Row]
	slots   []slot[Row] // of the prefetched
	last    *slot[Row]  // the rules ask for one many times over
	changed []*slot[Row]
}

type slot[Row any] struct {
	did     string
	changed bool
	row     Row
}

// Prefetch begins an Apply by opening the rows that it will need, and ends the use of the last one's. The caller must not hold the ledger's lock.
func (o *Opened[Row]) Prefetch(dids []string) error {
	if err := o.Table.awaitRoom(); err != nil {
		return err
	}
	// Clearing takes as long as the map was ever large.
	if n := len(dids); o.byDID == nil || n > len(o.slots) || n < len(o.slots)/16 && len(o.slots) > 1024 {
		o.byDID, o.slots = make(map[string]*slot[Row], n+n/4), make([]slot[Row], n+n/4)
	}
	clear(o.byDID)
	clear(o.changed)
	o.last, o.changed = nil, o.changed[:0]
	return o.open(dids, o.slots)
}

func (o *Opened[Row]) open(dids []string, slots []slot[Row]) error {
	distinct := dids[:0]
	for _, did := range dids {
		if o.byDID[did] == nil {
			o.byDID[did], distinct = &slots[len(distinct)], append(distinct, did)
		}
	}
	return o.Table.read(distinct, o.Table.recall, func(i int, packed []byte) error {
		slots[i] = (slot[Row]{did: distinct[i]})
		if packed == nil {
			return nil
		}
		return o.Decode(&slots[i].row, packed)
	})
}

func (o *Opened[Row]) slot(did string) *slot[Row] {
	if o.last == nil || o.last.did != did {
		if o.last = o.byDID[did]; o.last == nil {
			o.Table.Check(o.open([]string{did}, make([]slot[Row], 1)))
			o.last = o.byDID[did]
		}
	}
	return o.last
}

// Get opens a row, unless it is open.
func (o *Opened[Row]) Get(did string) *Row { return &o.slot(did).row }

// Change has a row stored, as it is at the end of the Apply.
func (o *Opened[Row]) Change(did string) {
	if s := o.slot(did); !s.changed {
		s.changed, o.changed = true, append(o.changed, s)
	}
}

// Share ends an Apply. It puts the changed rows in the write, and shows them to queries.
func (o *Opened[Row]) Share() {
	o.Table.share(len(o.changed), func(i int, dst []byte) (string, []byte) {
		return o.changed[i].did, o.AppendTo(&o.changed[i].row, dst)
	})
}
