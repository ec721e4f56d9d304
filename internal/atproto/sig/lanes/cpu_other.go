//go:build !amd64 || purego

package lanes

var (
	supported                      bool
	k256Arithmetic, p256Arithmetic arithmetic
)

func gather(*point, *[Width]*affine) { panic("lanes: this processor has none") }
