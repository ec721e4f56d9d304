package memory

import "testing"

func TestThePartsOfAnyBudgetFitInIt(t *testing.T) {
	for total := int64(Least); total <= 1024*GiB; total += total / 7 {
		b := Divide(total)
		if all := b.Heap + b.Accounts + b.Database + program; all > total {
			t.Errorf("of %d MiB, %d are given out", total/MiB, all/MiB)
		}
		if live := b.Intake + b.Identities + b.Sockets + b.Store + b.Edge + b.Log; live > b.Heap {
			t.Errorf("of %d MiB, the heap gets %d and must hold %d", total/MiB, b.Heap/MiB, live/MiB)
		}
	}
}
