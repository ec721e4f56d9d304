package event

import (
	"fmt"
)

// View is a frame that this relay wrote, read without copying or allocating. It
// points into the frame, and can be loaded again to reuse its memory.
type View struct {
	Kind Kind
	// These are text, and empty where the frame has none.
	DID, Time, Rev, Handle, Status []byte

	Active bool
	Blocks []byte // has the records of the ops
	Ops    []Op
}

// Load reads a canonical frame.
func (v *View) Load(frame []byte) error {
	kind, body, err := cutFrame(frame)
	if err != nil {
		return err
	}
	f := readFields(body)
	if kind == Commit {
		f.did = f.repo
	}
	if f.records != nil {
		f.blocks = f.records
	}
	v.Kind, v.Ops = kind, v.Ops[:0]
	v.DID, _ = f.did.Text()
	v.Time, _ = f.time.Text()
	v.Rev, _ = f.rev.Text()
	v.Handle, _ = f.handle.Text()
	v.Status, _ = f.status.Text()
	v.Active, _ = f.active.Bool()
	v.Blocks, _ = f.blocks.Bytes()
	for item := range f.ops.Items() {
		op, err := readOp(item)
		if err != nil {
			return fmt.Errorf("%w: op %d: %w", ErrInvalid, len(v.Ops), err)
		}
		v.Ops = append(v.Ops, op)
	}
	return nil
}
