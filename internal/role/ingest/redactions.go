package ingest

// Cleared is how many redactions cover nothing that this node has yet to store.
func (in *Ingest) Cleared() uint64 {
	if s := in.current.Load(); s != nil {
		return s.loop.cleared.Load()
	}
	return 0
}
