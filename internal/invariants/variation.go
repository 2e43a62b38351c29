package invariants

import (
	"hash/crc32"
	"math/rand/v2"
)

var variationSeed uint64

// SetVariationSeed enables VaryValue for the process, unless seed is zero. It must precede every call of that function.
func SetVariationSeed(seed uint64) { variationSeed = seed }

// VaryValue returns alternative for one in three variation seeds, and otherwise standard. It lets a simulation shrink a threshold or
// disable a shortcut, so the code must be correct with either value. The result is the same for all calls with one name. Without
// Enabled, the call compiles to standard.
func VaryValue[Value any](name string, standard, alternative Value) Value {
	if Enabled && isVaried(name) {
		return alternative
	}
	return standard
}

func isVaried(name string) bool {
	return variationSeed != 0 && rand.NewPCG(variationSeed, uint64(crc32.ChecksumIEEE([]byte(name)))).Uint64()%3 == 0
}
