package verify

import (
	"bytes"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/mst"
)

// checkOps proves, after undo, that the ops are the whole change from PrevData to the
// signed root, and that a consumer is given every new record.
func (w *workspace) checkOps(ev *event.Event, whole bool) error {
	before := w.tree.Root()
	if !ev.PrevData.IsZero() && ev.PrevData != before {
		return fmt.Errorf("%w: undoing them gives %s, but prevData is %s", ErrOps, before, ev.PrevData)
	}
	for i := range ev.Ops {
		if err := w.checkRecord(ev.Ops, i, whole); err != nil {
			return err
		}
	}
	if ev.Since != 0 || before != mst.EmptyRoot { // or it is an account's first
		ev.PrevData = before
	}
	return nil
}

// undo makes the tree what it was before the ops.
func (w *workspace) undo(ops []event.Op, root cid.CID) error {
	if err := w.tree.Load(root, &w.blocks); err != nil {
		return err
	}
	for _, op := range slices.Backward(ops) {
		held, err := w.tree.Set(op.Path, op.Prev)
		if err != nil {
			return fmt.Errorf("undoing the %s of %s: %w", op.Action, op.Path, err)
		}
		if !bytes.Equal(held, op.CID) {
			return fmt.Errorf("%w: the %s of %s is not in it", ErrOps, op.Action, op.Path)
		}
	}
	return nil
}

// leadTo reports whether a tree is as the ops leave it, and their records are here.
func (w *workspace) leadTo(ops []event.Op, root cid.CID) bool {
	err := w.tree.Load(root, &w.blocks)
	for i := 0; i < len(ops) && err == nil; i++ {
		var held cid.Link
		if held, err = w.tree.Set(ops[i].Path, ops[i].CID); !bytes.Equal(held, ops[i].CID) || w.checkRecord(ops, i, false) != nil {
			return false
		}
	}
	return err == nil
}

// checkRecord checks the record that op i writes, if any.
func (w *workspace) checkRecord(ops []event.Op, i int, whole bool) error {
	op := &ops[i]
	if op.CID == nil {
		return nil
	}
	record, ok := w.blocks.Find(op.CID)
	if len(record) > MaxRecordSize {
		return fmt.Errorf("%w: the record %s has %d bytes, over the limit of %d", event.ErrTooLarge, op.Path, len(record), MaxRecordSize)
	}
	// Hosts leave out a record that only moves or is written again unchanged.
	if !ok && (whole || !slices.ContainsFunc(ops, func(other event.Op) bool { return bytes.Equal(other.Prev, op.CID) })) {
		return fmt.Errorf("%w: %s", ErrMissingRecord, op.Path)
	}
	return nil
}
