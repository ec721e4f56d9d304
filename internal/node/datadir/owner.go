package datadir

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// GiveToOwner hands the files that root has made in a data folder to that folder's owner, as whom the node runs.
func GiveToOwner(path string) error {
	info, err := os.Stat(path)
	if err != nil || os.Geteuid() != 0 || !Exists(path) {
		return nil
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return nil
	}
	give := func(folder string, names ...string) error {
		root, err := os.OpenRoot(folder)
		if err != nil {
			return ignoreMissing(err)
		}
		defer root.Close()
		for _, name := range names {
			err = errors.Join(err, fs.WalkDir(root.FS(), name, func(name string, entry fs.DirEntry, err error) error {
				switch {
				case err != nil:
					return ignoreMissing(err)
				case entry.Name() == "lost+found":
					return fs.SkipDir
				}
				return root.Lchown(name, int(owner.Uid), int(owner.Gid))
			}))
		}
		return err
	}
	return errors.Join(give(path, recordName, lockName), give((&Dir{path: path}).Path(SequencerFolder), "."))
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
