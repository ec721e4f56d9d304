package kept

import (
	"slices"

	"driftwood.example/driftwood/internal/role/edge/block"
)

// Erase takes the next page that may not show the first so many redactions, and wipes it if they touch one of
// its blocks. It returns the bytes that it read and wrote, or 0 once every page shows them all.
func (f *Files) Erase(redactions uint64, touched func(*block.Block) (bool, error)) (int, error) {
	for _, file := range f.files {
		if file.shows.Load() >= redactions {
			continue
		}
		if file.checkedFor != redactions {
			file.checkedFor, file.checked = redactions, 0
		}
		if file.checked < len(file.pages) {
			return f.check(file, touched)
		}
		file.shows.Store(redactions)
	}
	return 0, nil
}

func (f *Files) check(file *file, touched func(*block.Block) (bool, error)) (int, error) {
	p := file.pages[file.checked]
	blocks, err := p.read(p.headers)
	void := err != nil
	for i := 0; i < len(blocks) && !void; i++ {
		if void, err = touched(blocks[i]); err != nil {
			return 0, err
		}
	}
	if !void {
		file.checked++
		return p.headers, nil
	}
	f.Forget(p)
	file.pages = slices.Delete(file.pages, file.checked, file.checked+1)
	if _, err := file.WriteAt(make([]byte, p.size), p.offset); err != nil || file.SyncData() != nil {
		f.drop(file)
	}
	return p.headers + p.size, nil
}
