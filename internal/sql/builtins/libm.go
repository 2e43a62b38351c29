package builtins

// The C library's results are almost always correctly rounded, and they are the ones that PostgreSQL prints. Go's
// differ from them in the last digit for a large share of arguments. The SQL parser already requires cgo.

/*
#cgo LDFLAGS: -lm
#include <math.h>
*/
import "C"

func computePower(base, exponent float64) float64 {
	return float64(C.pow(C.double(base), C.double(exponent)))
}
func computeAtan2(y, x float64) float64     { return float64(C.atan2(C.double(y), C.double(x))) }
func computeExp(value float64) float64      { return float64(C.exp(C.double(value))) }
func computeLn(value float64) float64       { return float64(C.log(C.double(value))) }
func computeLog10(value float64) float64    { return float64(C.log10(C.double(value))) }
func computeCubeRoot(value float64) float64 { return float64(C.cbrt(C.double(value))) }
func computeSin(value float64) float64      { return float64(C.sin(C.double(value))) }
func computeCos(value float64) float64      { return float64(C.cos(C.double(value))) }
func computeTan(value float64) float64      { return float64(C.tan(C.double(value))) }
func computeAsin(value float64) float64     { return float64(C.asin(C.double(value))) }
func computeAcos(value float64) float64     { return float64(C.acos(C.double(value))) }
func computeAtan(value float64) float64     { return float64(C.atan(C.double(value))) }
func computeSinh(value float64) float64     { return float64(C.sinh(C.double(value))) }
func computeCosh(value float64) float64     { return float64(C.cosh(C.double(value))) }
func computeTanh(value float64) float64     { return float64(C.tanh(C.double(value))) }
func computeAsinh(value float64) float64    { return float64(C.asinh(C.double(value))) }
func computeAcosh(value float64) float64    { return float64(C.acosh(C.double(value))) }
func computeAtanh(value float64) float64    { return float64(C.atanh(C.double(value))) }
func computeErf(value float64) float64      { return float64(C.erf(C.double(value))) }
func computeErfc(value float64) float64     { return float64(C.erfc(C.double(value))) }
