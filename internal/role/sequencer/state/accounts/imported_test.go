package accounts

import (
	"reflect"
	"testing"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

func repacked(t *testing.T, page *Imported) []byte {
	t.Helper()
	data, _ := page.MarshalBinary()
	read := new(Imported)
	if err := read.UnmarshalBinary(data); err != nil || !reflect.DeepEqual(read, page) {
		t.Fatalf("%+v was read as %+v: %v", page, read, err)
	}
	return data
}

func FuzzAPageOfTheImportIsReadAsItWasPacked(f *testing.F) {
	const usual = "did:plc:ewvi7nxzyoun6zhxrhs64oiz"
	for _, did := range []string{usual, usual[:31], usual[:31] + "Z", usual[:31] + "\n", usual[:31] + "=", usual + "2", "did:web:a.test", ""} {
		f.Add(did, "b.test", []byte{0, 1, 2})
	}
	f.Fuzz(func(t *testing.T, did, host string, garbage []byte) {
		at := func(did, host string) IdentityChange {
			return IdentityChange{DID: did, Identity: model.Identity{Host: host, Key: sig.Key{1, byte(len(host))}}, Create: true}
		}
		page := &Imported{Import: &ledger.Import{Cursor: host}, Changes: []IdentityChange{at(did, "a.test"), at(usual, host), at(did, ""), at(did, host)}}
		before := len(repacked(t, page))
		page.Changes = append(page.Changes, at(usual, "a.test"))
		if added := len(repacked(t, page)) - before; added != plcBytes+len(sig.Key{})+2 {
			t.Errorf("one more identity takes %d bytes", added)
		}
		if page.UnmarshalBinary(garbage) == nil {
			repacked(t, page)
		}
	})
}
