package table

import (
	"maps"
	"slices"
)

// Opened holds the rows that one Apply works on, unpacked. An unknown DID has the zero Row.
type Opened[Row any] struct {
	Table    *Table
	Decode   func(*Row, []byte) error
	AppendTo func(*Row, []byte) []byte

	rows, changed map[string]*Row
}

// Prefetch begins an Apply by opening the rows that it will need. It needs no lock.
func (o *Opened[Row]) Prefetch(dids []string) error {
	slices.Sort(dids)
	o.rows, o.changed = make(map[string]*Row, len(dids)), make(map[string]*Row, len(dids))
	return o.open(slices.Compact(dids))
}

func (o *Opened[Row]) open(dids []string) error {
	rows := make([]Row, len(dids))
	for i := range rows {
		o.rows[dids[i]] = &rows[i]
	}
	return o.Table.Read(dids, func(i int, packed []byte) error { return o.Decode(&rows[i], packed) })
}

// Get opens a row, unless it is open.
func (o *Opened[Row]) Get(did string) *Row {
	if row := o.rows[did]; row != nil {
		return row
	}
	o.Table.Check(o.open([]string{did}))
	return o.rows[did]
}

// Change has a row stored, as it is at the end of the Apply.
func (o *Opened[Row]) Change(did string, row *Row) { o.changed[did] = row }

// Share ends an Apply, and returns how many rows await the next flush.
func (o *Opened[Row]) Share() int {
	dids := slices.AppendSeq(make([]string, 0, len(o.changed)), maps.Keys(o.changed))
	return o.Table.share(dids, func(dst []byte, did string) []byte { return o.AppendTo(o.changed[did], dst) })
}
