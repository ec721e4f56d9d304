package consumer

import (
	"fmt"

	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
)

// Copy is what an application holds if it applies the second version's messages as the protocol says.
type Copy struct {
	Accounts map[string]*Held
	// Last is the seq of the last message applied.
	Last int64
	// Broken holds examples of messages that were unreadable or out of order.
	Broken []string
}

// Held is one account of a copy.
type Held struct {
	// Records holds each path's ShortCID, or 0 if it was deleted.
	Records map[string]uint64
	// Whole says that all earlier records were dropped. Otherwise Records amends those from before FirstRev.
	Whole    bool
	FirstRev uint64
	Hidden   bool
	// Owed says that the relay has told of records that it cannot give yet.
	Owed bool
	// WrongRecord says that some record was not the one that its CID names.
	WrongRecord bool
}

// Apply takes the next message. A client drops the one at its cursor, which may come again first on a connection.
func (c *Copy) Apply(row frame.Row, first bool) {
	if row.DID == "" || first && row.Seq == c.Last {
		return
	}
	if row.Seq <= c.Last {
		c.broken("seq %d came after %d", row.Seq, c.Last)
		return
	}
	c.Last = row.Seq
	held := c.Accounts[row.DID]
	if held == nil {
		held = &Held{Records: map[string]uint64{}}
		c.Accounts[row.DID] = held
	}
	switch {
	case row.Info == "RecordsOwed":
		held.Owed = true
	case row.Kind == record.Commit:
		if held.FirstRev == 0 {
			held.FirstRev = row.Rev
		}
		held.Records[row.Path], held.WrongRecord = row.CID, held.WrongRecord || row.WrongRecord
	case row.Kind == record.Sync:
		*held = Held{Records: map[string]uint64{}, Whole: true, Hidden: held.Hidden}
	case row.Kind == record.Account && row.Status == "deleted":
		*held = Held{Records: map[string]uint64{}, Whole: true, Hidden: true}
	case row.Kind == record.Account:
		held.Hidden = !row.Active
	}
}

func (c *Copy) broken(format string, args ...any) {
	if len(c.Broken) < maxNotes {
		c.Broken = append(c.Broken, fmt.Sprintf(format, args...))
	}
}
