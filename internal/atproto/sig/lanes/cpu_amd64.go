//go:build !purego

package lanes

import "golang.org/x/sys/cpu"

var (
	supported      = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA
	k256Arithmetic = arithmetic{k256MulAdd, k256Square, k256Negate, k256Double, k256Add, k256AddAffine}
	p256Arithmetic = arithmetic{p256MulAdd, p256Square, p256Negate, p256Double, p256Add, p256AddAffine}
)
