// Package memo keeps what a sequencer's process must not forget in a file in the machine's memory. That outlasts the
// process, and is in no copy or image of a disk, so it can tell the next process that its disk is current.
//
// The package only finds the memo of the very last process. Package core decides whether the disk matches it.
package memo

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/incarnation"
	"driftwood.example/driftwood/internal/cluster/model"
)

// The file has two records, each with a length and a checksum. The log's changes with each entry, and so stands alone.
const (
	logAt, headAt = 0, 256
	prefixSize    = 8
	maxFileSize   = 16 << 20
)

// Owner says whose memo it is. One that differs in any field is another's.
type Owner struct {
	Cluster uint64
	Node    model.NodeID
	// Folder tells a data folder from its copies.
	Folder  string
	Process incarnation.Process
}

// Contents is what a process has left.
type Contents struct {
	Log   consensus.Memo
	Peers incarnation.Book
}

type head struct {
	Owner Owner
	// Seal is that of the file that it was written to, so that a copy of the file counts for nothing.
	Seal  [sha256.Size]byte
	Peers incarnation.Book
}

// File is one node's memo. It is safe for concurrent use. Until Begin, it keeps nothing.
type File struct {
	dir string
	log *slog.Logger

	mu     sync.Mutex
	file   *os.File // locked
	head   head
	active bool
}

// Open checks that a folder is in memory, and can be written to.
func Open(dir string, log *slog.Logger) (*File, error) {
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	if system.Type != unix.TMPFS_MAGIC && system.Type != unix.RAMFS_MAGIC {
		return nil, fmt.Errorf("%s is not on a tmpfs, so it could go back together with a disk", dir)
	}
	if err := unix.Access(dir, unix.W_OK); err != nil {
		return nil, fmt.Errorf("cannot write to %s: %w", dir, err)
	}
	return &File{dir: dir, log: log}, nil
}

func prefixOf(cluster uint64) string { return fmt.Sprintf("driftwood-%d-", cluster) }

func (f *File) path(o Owner) string {
	return filepath.Join(f.dir, fmt.Sprint(prefixOf(o.Cluster), uint64(o.Node)))
}

// Find returns what an owner has left, if that has ended and no other process has run as the node here since.
func (f *File) Find(owner Owner) (_ Contents, found bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	file, err := openLocked(f.path(owner), 0)
	if err != nil {
		return Contents{}, false
	}
	var h head
	var log consensus.Memo
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize))
	seal, sealErr := sealOf(file)
	if errors.Join(err, sealErr) != nil || !decode(data, headAt, &h) || !decode(data, logAt, &log) || h.Owner != owner || h.Seal != seal {
		file.Close()
		return Contents{}, false
	}
	f.file, f.head = file, h
	return Contents{log, h.Peers}, true
}

// Begin makes the file an owner's. It goes on with one that Find has found for that owner, and replaces any other.
// It must come before the process promises anything, or the last one's memo would outlive its truth.
func (f *File) Begin(owner Owner, peers incarnation.Book) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil || f.head.Owner != owner {
		if err := f.replace(owner); err != nil {
			return err
		}
	}
	f.active, f.head.Peers = true, peers
	f.write(headAt, f.head)
	return nil
}

// replace leaves a process that runs on a copy of the folder with a file that has no name.
func (f *File) replace(owner Owner) error {
	f.release()
	path := f.path(owner)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := openLocked(path, os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	seal, err := sealOf(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	f.file, f.head = file, head{Owner: owner, Seal: seal}
	return nil
}

// ForgetCluster removes the memos of all a cluster's nodes on this machine, as a restore replaces their log.
// One that is locked stays: its node runs on beside the restore, as beside a rehearsal.
func (f *File) ForgetCluster(cluster uint64) {
	entries, _ := os.ReadDir(f.dir) // the memos on other machines stay too
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefixOf(cluster)) {
			continue
		}
		if file, err := openLocked(filepath.Join(f.dir, entry.Name()), 0); err == nil { // nor does Find take any other
			_ = os.Remove(file.Name())
			file.Close()
		}
	}
}

// KeepLog replaces the log's record.
func (f *File) KeepLog(log consensus.Memo) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.write(logAt, log)
}

// KeepPeers replaces the book of the other nodes' processes.
func (f *File) KeepPeers(peers incarnation.Book) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.head.Peers = peers
	f.write(headAt, f.head)
}

// write empties the file if it fails. The process must not go on beside a memo that is out of date.
func (f *File) write(offset int64, value any) {
	if !f.active {
		return
	}
	_, err := f.file.WriteAt(encode(value), offset)
	if err == nil {
		return
	}
	if err := f.file.Truncate(0); err != nil {
		panic(fmt.Errorf("cannot update or empty the memo: %w", err))
	}
	f.release()
	f.log.Warn("cannot keep the memo, so the next start counts as one after a reboot", "problem", err)
}

// Exists reports whether the next process could find the memo. A service manager deletes it to announce a reboot.
func (f *File) Exists() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	var stat unix.Stat_t
	return f.active && unix.Fstat(int(f.file.Fd()), &stat) == nil && stat.Nlink > 0
}

// HasOwnMount reports whether the folder is a whole tmpfs, as a container is given one, and not a part of a larger one.
func (f *File) HasOwnMount() bool {
	mounts, _ := procfs.GetMounts() // a wrong answer costs only a wait
	return isWholeMount(mounts, f.dir)
}

func isWholeMount(mounts []*procfs.MountInfo, dir string) (whole bool) {
	for _, m := range mounts {
		if m.MountPoint == dir { // a later one hides an earlier
			whole = m.Root == "/"
		}
	}
	return whole
}

// Close leaves the memo to the next process.
func (f *File) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.release()
}

func (f *File) release() {
	if f.file != nil {
		f.file.Close()
	}
	f.file, f.active = nil, false
}

// openLocked trusts only a file that no other user can have written, since the folder may be everyone's.
func openLocked(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|unix.O_NONBLOCK|flags, 0o600)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	if err := errors.Join(unix.Fstat(int(file.Fd()), &stat), unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Mode&0o022 != 0 || int(stat.Uid) != os.Geteuid() {
		return nil, errors.Join(fmt.Errorf("%s is not this user's own file", path), file.Close())
	}
	return file, nil
}

func sealOf(file *os.File) ([sha256.Size]byte, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &stat)
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, the inode is the seal
	return sha256.Sum256(fmt.Appendln(boot, stat.Dev, stat.Ino)), err
}

func encode(value any) []byte {
	body := codec.Marshal(value)
	record := binary.LittleEndian.AppendUint32(make([]byte, 0, prefixSize+len(body)), uint32(len(body)))
	return append(binary.LittleEndian.AppendUint32(record, crc32.ChecksumIEEE(body)), body...)
}

// decode is strict, since a field of a later release may take back what the others say.
func decode(data []byte, offset int, value any) bool {
	if len(data) < offset+prefixSize {
		return false
	}
	length, sum, rest := binary.LittleEndian.Uint32(data[offset:]), binary.LittleEndian.Uint32(data[offset+4:]), data[offset+prefixSize:]
	return int(length) <= len(rest) && crc32.ChecksumIEEE(rest[:length]) == sum && codec.UnmarshalStrict(rest[:length], value) == nil
}
