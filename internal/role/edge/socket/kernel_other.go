//go:build !linux

package socket

import (
	"errors"
	"os"
)

func memoryFile() (*os.File, error) { return nil, errors.ErrUnsupported }

func usageOf(uintptr) usage { return usage{} }
