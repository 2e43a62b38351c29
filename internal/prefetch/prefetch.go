// Package prefetch asks the processor to load memory into its caches.
//
// With hundreds of sessions, a statement finds almost none of its objects in a cache, and follows one pointer after
// another. Prefetching lets those misses overlap. It never faults, so an outdated address is harmless. See journal/cache-misses.md.
package prefetch

import (
	"reflect"
	"unsafe"
)

const lineSize = 64

// region is the address of a cache line plus a count of lines, which is positive and below lineSize.
type region uintptr

func makeRegion(address, size uintptr) region {
	offset := address % lineSize
	return region(address - offset + min((offset+max(size, 1)-1)/lineSize+1, lineSize-1))
}

//go:noescape
func loadRegions(regions []region)

// LoadObject prefetches the first 4 KiB of *object.
func LoadObject[T any](object *T) {
	loadRegions([]region{makeRegion(uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object))})
}

// LoadStack prefetches the frames of the caller's callers.
func LoadStack() {
	// A read by key waits for storage below about stackSize bytes of frames.
	const stackSize = 6 << 10
	var regions [2]region
	address := uintptr(unsafe.Pointer(&regions))
	regions[0], regions[1] = makeRegion(address, stackSize/2), makeRegion(address+stackSize/2, stackSize/2)
	loadRegions(regions[:])
}

// Footprint lists the objects that a repeated task uses. It keeps none alive.
type Footprint struct{ regions []region }

// MakeFootprint returns the footprint of the objects that pointers refer to. It ignores other values.
func MakeFootprint(pointers ...any) (footprint Footprint) {
	for _, pointer := range pointers {
		if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer {
			footprint.regions = append(footprint.regions, makeRegion(value.Pointer(), value.Type().Elem().Size()))
		}
	}
	return footprint
}

// LoadObjects prefetches the first 4 KiB of each object.
func (f Footprint) LoadObjects() { loadRegions(f.regions) }
