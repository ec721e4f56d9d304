package event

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
	f := readFields(kind, body)
	if f.records != nil {
		f.blocks = f.records
	}
	v.Kind = kind
	v.DID, _ = f.did.Text()
	v.Time, _ = f.time.Text()
	v.Rev, _ = f.rev.Text()
	v.Handle, _ = f.handle.Text()
	v.Status, _ = f.status.Text()
	v.Active, _ = f.active.Bool()
	v.Blocks, _ = f.blocks.Bytes()
	v.Ops, err = readOps(v.Ops[:0], f.ops)
	return err
}
