// Package prefetch asks the processor to load memory into its caches.
//
// With hundreds of sessions and thousands of plans, a statement finds almost none of its objects in a cache, and follows one pointer after
// another. Prefetching lets those misses overlap. It never faults, so an outdated address is harmless. See journal/cache-misses.md.
package prefetch

import (
	"reflect"
	"slices"
	"unsafe"
)

const (
	lineSize = 64
	// maxFootprintLength bounds the cost of a large plan, whose execution takes far longer than its cache misses.
	maxFootprintLength = 64
)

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

// Footprint lists the memory that a repeated task uses. It keeps no object alive.
type Footprint struct{ regions []region }

// Add adds what each pointer or slice refers to, and ignores other values.
func (f *Footprint) Add(references ...any) {
	for _, reference := range references {
		if value := reflect.ValueOf(reference); value.Kind() == reflect.Pointer {
			f.addRegion(value.Pointer(), value.Type().Elem().Size())
		} else if value.Kind() == reflect.Slice {
			f.addRegion(value.Pointer(), value.Type().Elem().Size()*uintptr(value.Len()))
		}
	}
}

// AddClosure adds the first variables that closure has captured.
func (f *Footprint) AddClosure(closure func()) { f.addRegion(*(*uintptr)(unsafe.Pointer(&closure)), 1) }

func (f *Footprint) addRegion(address, size uintptr) {
	added := makeRegion(address, size)
	if address != 0 && size != 0 && len(f.regions) < maxFootprintLength && !slices.Contains(f.regions, added) {
		f.regions = append(f.regions, added)
	}
}

// Load prefetches the footprint.
func (f *Footprint) Load() { loadRegions(f.regions) }
