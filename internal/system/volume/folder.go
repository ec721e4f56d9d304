package volume

import "github.com/cockroachdb/pebble/v2/vfs"

// Folder is a directory of a file system.
type Folder struct {
	FS  vfs.FS
	Dir string
}

// Path is that of a name in the folder.
func (f Folder) Path(name string) string { return f.FS.PathJoin(f.Dir, name) }

// Sub is a folder in this one.
func (f Folder) Sub(name string) Folder { return Folder{f.FS, f.Path(name)} }

// Sync makes the folder's names durable.
func (f Folder) Sync() error { return SyncFolder(f.FS, f.Dir) }

// Trickling has a large file written out as it grows, so that its sync stalls no other.
func Trickling(file vfs.File) vfs.File {
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
}
