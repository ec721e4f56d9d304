package deletion

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func everyFile(visit func(File)) {
	for _, backup := range []Backup{NamesNot, NamesEvents, NamesRecords, MayName} {
		for bits := range 1 << 5 {
			has := func(bit int) bool { return bits>>bit&1 == 1 }
			visit(File{Backup: backup, Expired: has(0), Replaced: has(1), Redacted: has(2), AwaitsWord: has(3), RoomWanted: has(4)})
		}
	}
}

func TestOnlyExpiryTakesAFileThatIsInUseOrAwaitsAWord(t *testing.T) {
	everyFile(func(f File) {
		if f.Expired {
			assert.Equal(t, Delete, Judge(f), "%+v", f)
		} else if !f.Replaced || f.AwaitsWord {
			assert.Equal(t, Keep, Judge(f), "%+v", f)
		}
	})
}

func TestWhatBecomesOfAReplacedFile(t *testing.T) {
	for backup, want := range map[Backup]struct{ plain, redacted, roomWanted, both Verdict }{
		NamesNot:     {Delete, Delete, Delete, Delete},
		NamesEvents:  {Keep, Delete, Delete, Delete},
		NamesRecords: {Keep, Search, Keep, Search},
		MayName:      {Keep, Search, Delete, Delete},
	} {
		assert.Equal(t, want.plain, Judge(File{Replaced: true, Backup: backup}), backup)
		assert.Equal(t, want.redacted, Judge(File{Replaced: true, Backup: backup, Redacted: true}), backup)
		assert.Equal(t, want.roomWanted, Judge(File{Replaced: true, Backup: backup, RoomWanted: true}), backup)
		assert.Equal(t, want.both, Judge(File{Replaced: true, Backup: backup, Redacted: true, RoomWanted: true}), backup)
	}
}
