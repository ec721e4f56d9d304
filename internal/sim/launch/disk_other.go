//go:build !linux

package launch

import "errors"

func (d *disk) watch(func() (*Child, error)) (*Child, error) {
	return nil, errors.New("the fault slow_disk needs Linux")
}
