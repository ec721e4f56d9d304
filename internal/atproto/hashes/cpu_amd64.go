//go:build !purego

package hashes

import (
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

var (
	hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL
	hasPairs = cpu.X86.HasAVX && cpuid.CPU.Has(cpuid.SHA)
)
