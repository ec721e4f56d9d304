package sorted

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

// A file is read in chunks of so many items.
const chunkItems = 64

// ErrUnreadable means that the set has lost items.
var ErrUnreadable = errors.New("a scratch file is damaged")

// run has its items either in memory or in a file. It is never modified.
type run struct {
	count int
	items []Item

	file *os.File
	// For each chunk, its last item and its checksum.
	lasts []Item
	sums  []uint32

	// starts divide the groups evenly, and say where each part begins among the items or the lasts. They save most misses of the cache.
	starts []int
}

// index is the last step in making one.
func (r *run) index() *run {
	const partItems = 16
	items := r.searched()
	r.starts = make([]int, len(items)/partItems+2)
	for _, item := range items {
		r.starts[r.part(item)+1]++
	}
	for i := 1; i < len(r.starts); i++ {
		r.starts[i] += r.starts[i-1]
	}
	return r
}

func (r *run) searched() []Item {
	if r.file != nil {
		return r.lasts
	}
	return r.items
}

func (r *run) part(item Item) uint64 {
	part, _ := bits.Mul64(item.Group, uint64(len(r.starts)-1))
	return part
}

// search returns the index of the first item that is not below one, or of its chunk if there is a file.
func (r *run) search(first Item) int {
	part := r.starts[r.part(first):]
	return part[0] + search(r.searched()[part[0]:part[1]], first)
}

// write takes at most half of the room that others could use.
func (r *run) write(dir string, fill func([]Item) error) error {
	usage, err := vfs.Default.GetDiskUsage(dir)
	if err != nil {
		return err
	} else if 2*int64(r.count)*ItemBytes > int64(usage.AvailBytes)-volume.Reserve(int64(usage.TotalBytes)) {
		return syscall.ENOSPC
	}
	if r.file, err = os.CreateTemp(dir, "sorted-"); err != nil {
		return err
	} else if err := os.Remove(r.file.Name()); err != nil {
		return err
	}
	out, c := bufio.NewWriterSize(r.file, 256<<10), new(chunk)
	for left := r.count; left > 0; left -= chunkItems {
		items, data := c.items[:min(left, chunkItems)], c.data[:0]
		if err := fill(items); err != nil {
			return err
		}
		for _, item := range items {
			for _, word := range [...]uint64{item.Group, item.Key, item.Value} {
				data = binary.LittleEndian.AppendUint64(data, word)
			}
		}
		r.lasts, r.sums = append(r.lasts, items[len(items)-1]), append(r.sums, crc32.ChecksumIEEE(data))
		if _, err := out.Write(data); err != nil {
			return err
		}
	}
	return out.Flush()
}

func (r *run) close() {
	if r.file != nil {
		_ = r.file.Close() // nothing in it is needed
	}
}

// chunk is the room for one, and remembers which it holds.
type chunk struct {
	run   *run
	index int
	data  [chunkItems * ItemBytes]byte
	items [chunkItems]Item
}

// load gives all of a run that is in memory.
func (c *chunk) load(r *run, index int) ([]Item, error) {
	if r.file == nil {
		return r.items, nil
	}
	items := c.items[:min(chunkItems, r.count-index*chunkItems)]
	if c.run == r && c.index == index {
		return items, nil
	}
	data := c.data[:len(items)*ItemBytes]
	if _, err := r.file.ReadAt(data, int64(index)*int64(len(c.data))); err != nil || crc32.ChecksumIEEE(data) != r.sums[index] {
		return nil, errors.Join(ErrUnreadable, err)
	}
	for i := range items {
		items[i], data = Item{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:]), binary.LittleEndian.Uint64(data[16:])}, data[ItemBytes:]
	}
	c.run, c.index = r, index
	return items, nil
}
