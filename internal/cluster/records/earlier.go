package records

import "driftwood.example/driftwood/internal/atproto/jetstream"

// This file has what only the data of earlier releases needs.

// MendDeaths returns a page of deaths as it should have been written, given its whole file.
//
// The sixth release cut the length of a piece's collection to one byte, after which none of the page's keys can be told apart.
// But the row that has a death's seq has its key too. If the file has no such row, the key was of nothing that is kept.
func MendDeaths(file, frame []byte) ([]byte, error) {
	d, err := ParseDirectory(file, uint32(len(file)))
	if err != nil {
		return nil, err
	}
	deaths, err := jetstream.ReadCutBlock(frame)
	if err != nil {
		return nil, err
	}
	type path struct{ collection, key string }
	paths := map[int64]path{}
	for r := range deaths {
		paths[r.Seq] = path{}
	}
	for _, p := range d.Pages {
		if p.Topic == DeathsTopic {
			continue
		}
		rows, err := jetstream.ReadBlock(file[p.Offset:][:p.Length])
		if err != nil {
			return nil, err
		}
		for r := range rows {
			if _, wanted := paths[r.Seq]; wanted {
				paths[r.Seq] = path{string(r.Collection), string(r.Rkey)}
			}
		}
	}
	var mended jetstream.Block
	for r := range deaths {
		r.Rkey = []byte(paths[r.Seq].key)
		if r.Kind == pieceRow {
			r.Rkey = []byte(paths[r.Seq].collection)
		}
		mended.Add(r)
	}
	return mended.Frame(), nil
}
