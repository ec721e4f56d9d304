package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	followerName   = "follower.json"
	followerFormat = 1
)

// followerRecord is all that lasts in a follower's folder. Its copies of the log go with the process.
type followerRecord struct {
	Format int    `json:"format"`
	ID     uint64 `json:"id,string"`
}

// OpenFollower claims a follower's folder, and returns the id by which its origin knows it.
func OpenFollower(path string) (id uint64, lock io.Closer, err error) {
	if lock, err = claim(path, followerName); err != nil {
		return 0, nil, err
	}
	if id, err = readFollower(filepath.Join(path, followerName)); err != nil {
		return 0, nil, errors.Join(err, lock.Close())
	}
	return id, lock, nil
}

func readFollower(file string) (id uint64, _ error) {
	var r followerRecord
	text, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		r = followerRecord{followerFormat, NewID()}
		return r.ID, saveJSON(file, &r)
	} else if err == nil {
		err = json.Unmarshal(text, &r)
	}
	switch {
	case r.Format > followerFormat:
		return 0, fmt.Errorf("%s has format %d, and this program reads up to %d: run a newer driftwood", file, r.Format, followerFormat)
	case err != nil || r.Format < 1 || r.ID == 0:
		return 0, errors.Join(fmt.Errorf("cannot read %s: delete it, since a follower loses nothing by that", file), err)
	}
	return r.ID, nil
}
