package launch

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
)

// damage is a byte that was spoilt on a node's disk.
type damage struct {
	path  string
	at    int64
	wrong byte
}

func (n *node) flipByte(random *rand.Rand) (damage, error) {
	paths, _, err := n.extents()
	if err != nil || len(paths) == 0 {
		return damage{}, errors.Join(err, errors.New("the node has no extent to damage"))
	}
	file, err := os.OpenFile(pick(random, paths), os.O_RDWR, 0)
	if err != nil {
		return damage{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return damage{}, err
	}
	at, b := random.Int64N(max(1, info.Size())), make([]byte, 1)
	if _, err := file.ReadAt(b, at); err != nil {
		return damage{}, err
	}
	_, err = file.WriteAt([]byte{^b[0]}, at)
	return damage{file.Name(), at, ^b[0]}, err
}

// mended fails while the wrong byte is still on the disk.
func (d damage) mended() error {
	b := make([]byte, 1)
	file, err := os.Open(d.path)
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(b, d.at)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, io.EOF): // the copy has expired or moved, or was cut back
		return nil
	case err == nil && b[0] == d.wrong:
		return fmt.Errorf("byte %d of %s is still wrong", d.at, d.path)
	}
	return err
}
