package builtins

import (
	"math"

	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// registerCubeExtension registers the part of the extension cube that the users of earthdistance need.
func registerCubeExtension(r *registry) {
	// These take an optional cube, to which they add a dimension, and one or two coordinates.
	for _, parameters := range []string{"float8", "float8, float8", "cube, float8", "cube, float8, float8"} {
		r.addGeneric("cube("+parameters+") cube", func(call *Call) Implementation {
			hasCube := call.ArgumentTypes[0].Is(types.Cube)
			return adaptScalar(func(_ *Context, args []datum) (datum, error) {
				var corners types.Corners
				if hasCube {
					corners, args = args[0].GetCube(), args[1:]
				}
				return types.Cube.NewCheckedCube(types.Corners{
					First: append(corners.First, args[0].GetFloat()), Second: append(corners.Second, args[len(args)-1].GetFloat()),
				})
			})
		})
	}
	r.add("cube(float8[]) cube", adaptFallibleUnary(func(corner *types.Array) (datum, error) { return convertArraysToCube(corner, corner) }))
	r.add("cube(float8[], float8[]) cube", adaptFallibleBinary(convertArraysToCube))
	r.add("cube_dim(cube) int4", adaptPureUnary(func(c types.Corners) int { return len(c.First) }))
	r.add("cube_is_point(cube) bool", adaptPureUnary(types.Corners.IsPoint))
	r.add("cube_ll_coord(cube, int4) float8", adaptPureBinary(func(c types.Corners, position int) float64 {
		lower, _ := c.GetExtent(position - 1)
		return lower
	}))
	r.add("cube_ur_coord(cube, int4) float8", adaptPureBinary(func(c types.Corners, position int) float64 {
		_, upper := c.GetExtent(position - 1)
		return upper
	}))
	r.add("cube_distance <->(cube, cube) float8", adaptPureBinary(computeCubeDistance))
	r.add("cube_contains @>(cube, cube) bool", adaptPureBinary(containsCube))
	r.add("cube_contained <@(cube, cube) bool", swapArguments(adaptPureBinary(containsCube)))
	r.add("cube_overlap &&(cube, cube) bool", adaptPureBinary(func(a, b types.Corners) bool {
		for i := range max(len(a.First), len(b.First)) {
			if measureGap(a, b, i) > 0 {
				return false
			}
		}
		return true
	}))
	r.add("cube_enlarge(cube, float8, int4) cube", adaptTernary(func(_ *Context, c types.Corners, margin float64, dimensionCount int) (types.Corners, error) {
		return enlargeCube(c, margin, dimensionCount), nil
	}))
}

func convertArraysToCube(first, second *types.Array) (datum, error) {
	switch {
	case first.HasNull() || second.HasNull():
		return types.Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "cannot work with arrays containing NULLs")
	case len(first.Elements) != len(second.Elements):
		return types.Null, sqlstate.Errorf(sqlstate.ArraySubscriptError, "UR and LL arrays must be of same length")
	}
	var corners types.Corners
	for i := range min(len(first.Elements), types.MaxCubeDimensions+1) {
		corners.First, corners.Second = append(corners.First, first.Elements[i].GetFloat()), append(corners.Second, second.Elements[i].GetFloat())
	}
	return types.Cube.NewCheckedCube(corners)
}

// measureGap returns the distance between two cubes in the dimension with the given index.
func measureGap(a, b types.Corners, index int) float64 {
	aLower, aUpper := a.GetExtent(index)
	bLower, bUpper := b.GetExtent(index)
	switch {
	case aUpper <= bLower:
		return bLower - aUpper
	case bUpper < aLower:
		return aLower - bUpper
	}
	return 0
}

func computeCubeDistance(a, b types.Corners) float64 {
	sum := 0.0
	for i := range max(len(a.First), len(b.First)) {
		gap := measureGap(a, b, i)
		sum += float64(gap * gap)
	}
	return math.Sqrt(sum)
}

// containsCube ignores the dimensions that inner lacks, as PostgreSQL does.
func containsCube(outer, inner types.Corners) bool {
	for i := range inner.First {
		outerLower, outerUpper := outer.GetExtent(i)
		if lower, upper := inner.GetExtent(i); outerLower > lower || outerUpper < upper {
			return false
		}
	}
	return true
}

// enlargeCube adds dimensions up to dimensionCount if margin is positive. A negative margin shrinks an extent at most to its center.
func enlargeCube(c types.Corners, margin float64, dimensionCount int) (result types.Corners) {
	if !(margin > 0) {
		dimensionCount = 0
	}
	for i := range max(len(c.First), min(dimensionCount, types.MaxCubeDimensions)) {
		lower, upper := c.GetExtent(i)
		if lower, upper = lower-margin, upper+margin; lower > upper {
			lower, upper = (lower+upper)/2, (lower+upper)/2
		}
		result.First, result.Second = append(result.First, lower), append(result.Second, upper)
	}
	return result
}

func registerEarthDistanceExtension(r *registry) {
	r.add("earth() float8", adaptConstant(types.NewFloat(types.EarthRadius)))
	r.add("sec_to_gc(float8) float8", adaptPureUnary(convertChordToArc))
	r.add("gc_to_sec(float8) float8", adaptPureUnary(convertArcToChord))
	r.add("ll_to_earth(float8, float8) earth", adaptFallibleBinary(func(latitude, longitude float64) (datum, error) {
		if isInfinite(latitude) || isInfinite(longitude) {
			return types.Null, sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "input is out of range")
		}
		latitude, longitude = latitude*radiansPerDegree, longitude*radiansPerDegree
		radius := types.EarthRadius * computeCos(latitude)
		corner := []float64{radius * computeCos(longitude), radius * computeSin(longitude), types.EarthRadius * computeSin(latitude)}
		return types.Earth.NewCheckedCube(types.Corners{First: corner, Second: corner})
	}))
	r.add("latitude(earth) float8", adaptPureUnary(func(c types.Corners) float64 {
		z, _ := c.GetExtent(2)
		return computeAsin(max(-1, min(1, z/types.EarthRadius))) / radiansPerDegree
	}))
	r.add("longitude(earth) float8", adaptPureUnary(func(c types.Corners) float64 {
		x, _ := c.GetExtent(0)
		y, _ := c.GetExtent(1)
		return computeAtan2(y, x) / radiansPerDegree
	}))
	r.add("earth_distance(earth, earth) float8", adaptPureBinary(func(a, b types.Corners) float64 { return convertChordToArc(computeCubeDistance(a, b)) }))
	r.add("earth_box(earth, float8) cube", adaptPureBinary(func(center types.Corners, radius float64) types.Corners {
		return enlargeCube(center, convertArcToChord(radius), 3)
	}))
	r.add("geo_distance <@>(point, point) float8", adaptPoints(computeDistanceInMiles))
}

// convertChordToArc takes NaN as above every number, as SQL does. So does convertArcToChord.
func convertChordToArc(chord float64) float64 {
	const diameter = 2 * types.EarthRadius
	if !(chord <= diameter) {
		chord = diameter
	}
	return diameter * computeAsin(max(chord, 0)/diameter)
}

func convertArcToChord(arc float64) float64 {
	const diameter = 2 * types.EarthRadius
	if !(arc/types.EarthRadius <= math.Pi) {
		return diameter
	}
	return diameter * computeSin(max(arc, 0)/diameter)
}

// computeDistanceInMiles is the haversine formula.
func computeDistanceInMiles(longitude1, latitude1, longitude2, latitude2 float64) (float64, error) {
	const radiusInMiles, fullAngle = 3958.747716, 2 * math.Pi
	toRadians := func(degrees float64) float64 { return float64(degrees / 360 * fullAngle) }
	latitude1, latitude2 = toRadians(latitude1), toRadians(latitude2)
	longitudeDifference := math.Abs(toRadians(longitude1) - toRadians(longitude2))
	if longitudeDifference > math.Pi {
		longitudeDifference = fullAngle - longitudeDifference
	}
	north, east := computeSin(math.Abs(latitude1-latitude2)/2), computeSin(longitudeDifference/2)
	halfChord := math.Sqrt(float64(north*north) + float64(computeCos(latitude1)*computeCos(latitude2)*east*east))
	return 2 * radiusInMiles * computeAsin(min(halfChord, 1)), nil
}

// addCubeCasts makes earth behave as PostgreSQL's domain over cube.
func (c casts) addCubeCasts() {
	c.add(types.Earth, types.Cube, Implicit, relabel)
	c.add(types.Cube, types.Earth, Implicit, adaptFallibleUnary(types.Earth.NewCheckedCube))
}
