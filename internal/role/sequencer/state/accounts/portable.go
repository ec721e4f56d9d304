package accounts

import (
	"strings"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/table/rowfile"
)

// portableScan is many rows, since each scan sorts the changes of the range that it enters.
const portableScan = 200_000

// Portable visits, after a DID, some of the identities that another relay may take as they are. It returns where to go on from, or nothing at the end.
// Each is as the directory had it at a moment. One with a past is left out, so that the other relay looks that up.
func (q Queries) Portable(after string, moment time.Time, visit func(did string, identity model.Identity)) (next string, err error) {
	totals := q.m.published()
	if err := q.m.Flush(); err != nil {
		return after, err
	}
	scanned := 0
	err = q.m.Scan(justAfter(after), func(key, row []byte) (bool, error) {
		var a account
		if err := a.decode(row); err != nil {
			return false, err
		}
		shown := model.Account{DID: string(key), Identity: a.Identity, Resolved: unixOrZero(a.Resolved)}
		date(&shown, totals.Import)
		known := shown.Identity.Exists() && shown.Resolved.Before(moment) && !totals.Distrusts(shown.Resolved)
		if hasPast := a.Untraced || len(a.Earlier) > 0 || a.Move != (move{}); known && !hasPast && strings.HasPrefix(shown.DID, rowfile.PLC) {
			visit(shown.DID, shown.Identity)
		}
		if scanned++; scanned == portableScan {
			next = shown.DID
		}
		return next == "", nil
	})
	return next, err
}
