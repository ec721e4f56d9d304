package records

import (
	"cmp"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
)

// Without writes a file again if it has anything but the statuses of some accounts.
// An origin that is not 0 goes into the label, unless that has one.
func Without(file []byte, origin model.ExtentID, erased func(did string) bool) (_ []byte, changed bool, _ error) {
	if err := Check(file); err != nil {
		return nil, false, err
	}
	d, _ := ParseDirectory(file, uint32(len(file))) // it has been checked
	b := Builder{Omitted: d.Omitted}
	for _, p := range d.Pages {
		if err := EachRow(file, &p, func(r *jetstream.Row) {
			if len(r.DID) > 0 && r.Kind != jetstream.AccountRow && erased(string(r.DID)) {
				changed = true
			} else {
				b.add([]byte(p.Topic), r)
			}
		}); err != nil {
			return nil, false, ErrDamaged
		}
	}
	if !changed || b.Rows() == 0 {
		return nil, changed, nil
	}
	var f model.KeptFile
	b.Labelled, b.Origin = d.Label != nil || origin != 0, origin
	if d.Label != nil {
		f.Clean, b.Origin = d.Label.Clean, cmp.Or(d.Label.Origin, origin)
	}
	return b.Finish(&f), true, nil
}
