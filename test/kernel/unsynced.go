package kernel

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const sectorBytes = 512

// unsynced is how to undo what a process has not synced. A file's sync saves its contents, but not its name. Changes of
// names reach the disk in order, as in a journal: a folder's sync saves its own, and all that came before them.
type unsynced struct {
	mu       sync.Mutex
	opened   map[int]medium
	contents map[uint64]*changedFile // by inode
	names    []changedName
	count    int    // of all changes, which numbers them
	attic    string // keeps the files that have lost their names
}

// medium is where an open file lies.
type medium uint8

const (
	onDisk medium = iota
	inMemory
)

type changedFile struct {
	file    *os.File
	changes []changedBytes
}

type changedBytes struct {
	number               int
	offset, length, size int64
	old                  []byte
}

type changedName struct {
	number      int
	folders     [2]uint64
	from, to    string
	replaced    string // in the attic
	wasAFolder  bool
	nowNotThere bool
}

func newUnsynced() *unsynced {
	return &unsynced{opened: map[int]medium{}, contents: map[uint64]*changedFile{}}
}

// must is for steps that fail only if the real disk does, or the simulation is wrong.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("the simulated disk: %w", err))
	}
}

func (u *unsynced) open(c *call) (fd uintptr, errno syscall.Errno) {
	path, flags := c.path(0), c.args[2]
	c.args[2] &^= unix.O_TRUNC
	if flags&unix.O_CREAT != 0 && unix.Access(path, unix.F_OK) != nil {
		fd, errno = u.rename(c, "", path)
	} else {
		fd, errno = c.pass()
	}
	if errno != 0 {
		return 0, errno
	}
	if size := statOf(int(fd)).Size; flags&unix.O_TRUNC != 0 && size > 0 {
		u.noteChange(int(fd), 0, size)
		must(unix.Ftruncate(int(fd), 0))
	}
	u.noteOpen(int(fd), onDisk)
	return fd, 0
}

func (u *unsynced) noteOpen(fd int, m medium) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.opened[fd] = m
}

func (u *unsynced) mediumOf(fd int) medium {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.opened[fd]
}

func (u *unsynced) forget(fd int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(u.opened, fd)
}

func (u *unsynced) noteChange(fd int, offset, length int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	stat := statOf(fd)
	if stat.Mode&unix.S_IFMT != unix.S_IFREG || stat.Nlink == 0 {
		return
	}
	changed := u.contents[stat.Ino]
	if changed == nil {
		file, err := os.OpenFile(pathOf(fd), os.O_RDWR, 0)
		must(err)
		changed = &changedFile{file: file}
		u.contents[stat.Ino] = changed
	}
	old := make([]byte, max(0, min(length, stat.Size-offset)))
	n, _ := changed.file.ReadAt(old, offset) // a test may have just cut it short
	u.count++
	changed.changes = append(changed.changes, changedBytes{u.count, offset, length, stat.Size, old[:n]})
}

// rename makes a call that changes what the name to stands for. From is the name that it takes away, if any.
func (u *unsynced) rename(c *call, from, to string) (uintptr, syscall.Errno) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.count++
	change := changedName{number: u.count, from: from, to: to, nowNotThere: c.trap == unix.SYS_UNLINKAT}
	for i, path := range []string{from, to} {
		var folder unix.Stat_t
		if path != "" && unix.Stat(filepath.Dir(path), &folder) == nil {
			change.folders[i] = folder.Ino
		}
	}
	if info, err := os.Lstat(to); err == nil && info.IsDir() {
		change.wasAFolder = true
	} else if err == nil {
		change.replaced = u.keep(to)
	}
	result, errno := c.pass()
	if errno == 0 {
		u.names = append(u.names, change)
	}
	return result, errno
}

func (u *unsynced) keep(path string) (kept string) {
	if u.attic == "" {
		var err error
		u.attic, err = os.MkdirTemp("", "attic-")
		must(err)
	}
	kept = filepath.Join(u.attic, fmt.Sprint(u.count))
	if os.Link(path, kept) != nil {
		return "" // a test has just removed it
	}
	return kept
}

// beginSync returns what to call at its end. Only what came before its beginning is saved by then.
func (u *unsynced) beginSync(fd int) (done func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	inode, before := statOf(fd).Ino, u.count
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if changed := u.contents[inode]; changed != nil {
			if changed.changes = slices.DeleteFunc(changed.changes, func(c changedBytes) bool { return c.number <= before }); len(changed.changes) == 0 {
				must(changed.file.Close())
				delete(u.contents, inode)
			}
		}
		saved := 0
		for i, change := range u.names {
			if change.number <= before && slices.Contains(change.folders[:], inode) {
				saved = i + 1
			}
		}
		for _, change := range u.names[:saved] {
			if change.replaced != "" {
				must(os.Remove(change.replaced))
			}
		}
		u.names = u.names[saved:]
	}
}

// lose undoes everything half of the time, and otherwise a random part.
func (u *unsynced) lose(random *rand.Rand) {
	u.mu.Lock()
	defer u.mu.Unlock()
	all := random.IntN(2) == 0
	byFirstChange := func(a, b *changedFile) int { return a.changes[0].number - b.changes[0].number }
	for _, file := range slices.SortedFunc(maps.Values(u.contents), byFirstChange) {
		file.undo(random, all)
	}
	saved := 0
	if !all {
		saved = random.IntN(len(u.names) + 1)
	}
	for _, change := range slices.Backward(u.names[saved:]) {
		change.undo()
	}
}

func (f *changedFile) undo(random *rand.Rand, all bool) {
	size, present := f.changes[0].size, statOf(int(f.file.Fd())).Size
	if !all {
		size = min(size, present) + random.Int64N(max(size-present, present-size)+1)
	}
	lost := map[int64]bool{}
	for _, change := range slices.Backward(f.changes) {
		old := append(change.old, make([]byte, change.length-int64(len(change.old)))...)
		for at := change.offset; len(old) > 0; {
			sector, n := at/sectorBytes, min(int64(len(old)), sectorBytes-at%sectorBytes)
			if _, decided := lost[sector]; !decided {
				lost[sector] = all || random.IntN(2) == 0
			}
			if lost[sector] {
				_, err := f.file.WriteAt(old[:n], at)
				must(err)
			}
			at, old = at+n, old[n:]
		}
	}
	must(f.file.Truncate(size))
}

// undo ignores errors, since a test may have changed the folder too.
func (c changedName) undo() {
	if c.from != "" {
		_ = os.Rename(c.to, c.from)
	} else if !c.nowNotThere {
		_ = os.Remove(c.to)
	}
	if c.wasAFolder {
		_ = os.Mkdir(c.to, 0o755)
	} else if c.replaced != "" {
		_ = os.Rename(c.replaced, c.to)
	}
}

// release closes the files of a process that has ended. Their numbers stay taken, since a finalizer may yet close them.
func (u *unsynced) release() {
	u.mu.Lock()
	defer u.mu.Unlock()
	null, err := os.Open(os.DevNull)
	must(err)
	defer null.Close()
	for fd := range u.opened {
		must(unix.Dup3(int(null.Fd()), fd, unix.O_CLOEXEC))
	}
	for _, changed := range u.contents {
		must(changed.file.Close())
	}
	must(os.RemoveAll(u.attic))
}
