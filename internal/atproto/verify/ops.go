package verify

import (
	"bytes"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
)

// checkOps proves that the ops are the whole change from PrevData to the signed
// root, and that a consumer is given every new record.
func (w *workspace) checkOps(ev *event.Event, root cid.CID) error {
	before, err := w.undo(ev.Ops, root)
	if err != nil {
		return err
	}
	if !ev.PrevData.IsZero() && ev.PrevData != before {
		return fmt.Errorf("%w: undoing them gives %s, but prevData is %s", ErrOps, before, ev.PrevData)
	}
	for i := range ev.Ops {
		if err := w.checkRecord(ev.Ops, i); err != nil {
			return err
		}
	}
	if ev.Since != 0 {
		ev.PrevData = before
	}
	return nil
}

// undo returns the root that the tree had before the ops.
func (w *workspace) undo(ops []event.Op, root cid.CID) (cid.CID, error) {
	if err := w.tree.Load(root, &w.blocks); err != nil {
		return cid.CID{}, err
	}
	for _, op := range slices.Backward(ops) {
		held, err := w.tree.Set(op.Path, op.Prev)
		if err != nil {
			return cid.CID{}, fmt.Errorf("undoing the %s of %s: %w", op.Action, op.Path, err)
		}
		if !bytes.Equal(held, op.CID) {
			return cid.CID{}, fmt.Errorf("%w: the %s of %s is not in it", ErrOps, op.Action, op.Path)
		}
	}
	return w.tree.Root(), nil
}

// checkRecord checks the record that op i writes, if any.
func (w *workspace) checkRecord(ops []event.Op, i int) error {
	op := &ops[i]
	if op.CID == nil {
		return nil
	}
	// A record that a later op replaces is in neither tree, so nobody signed it.
	for later := i + 1; later < len(ops); later++ { // by index, since copying 20,000 ops is slow
		if bytes.Equal(ops[later].Path, op.Path) {
			return fmt.Errorf("%w: %s is written and then changed again", ErrOps, op.Path)
		}
	}
	record, ok := w.blocks.Find(op.CID)
	if len(record) > MaxRecordSize {
		return fmt.Errorf("%w: the record %s has %d bytes, over the limit of %d", event.ErrTooLarge, op.Path, len(record), MaxRecordSize)
	}
	// Hosts leave out a record that only moves or is written again unchanged.
	if !ok && !slices.ContainsFunc(ops, func(other event.Op) bool { return bytes.Equal(other.Prev, op.CID) }) {
		return fmt.Errorf("%w: %s", ErrMissingRecord, op.Path)
	}
	return nil
}
