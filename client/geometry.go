package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// A Geometry is GeoJSON's.
type Geometry struct {
	Type        string `json:"type" enum:"Point,MultiPoint,Polygon,MultiPolygon"`
	Coordinates any    `json:"coordinates" doc:"At most 2,000 positions. An edge is straight in longitude and latitude. To cross the antimeridian, let the longitudes run on past 180"`
}

// Polygon makes a geometry of an outline and any holes. Each ring must end where it begins.
func Polygon(rings ...[]Point) Geometry { return Geometry{"Polygon", rings} }

// Place makes a geometry of one point.
func Place(at Point) Geometry { return Geometry{"Point", at} }

// UnmarshalJSON also takes what map tools save: a Feature, or a collection of polygons or of points.
// A feature that has no geometry adds nothing.
func (g *Geometry) UnmarshalJSON(data []byte) error {
	var object geoJSON
	if json.Unmarshal(data, &object) != nil {
		return errors.New("give a GeoJSON geometry, Feature or FeatureCollection")
	}
	parts := object.parts(0)
	if len(parts) == 0 {
		return errors.New("it holds no polygon or point")
	}
	if *g = parts[0].Geometry; len(parts) == 1 {
		return nil
	}
	var all []any
	single := strings.TrimPrefix(g.Type, "Multi")
	for _, part := range parts {
		switch several, isList := part.Coordinates.([]any); {
		case strings.TrimPrefix(part.Type, "Multi") != single, single != "Point" && single != "Polygon":
			return fmt.Errorf("feature %d is a %.40q; give only polygons, or only points", part.feature+1, part.Type)
		case part.Type == single || !isList:
			all = append(all, part.Coordinates)
		default:
			all = append(all, several...)
		}
	}
	*g = Geometry{"Multi" + single, all}
	return nil
}

type geoJSON struct {
	Type        string     `json:"type"`
	Coordinates any        `json:"coordinates"`
	Geometry    *geoJSON   `json:"geometry"`
	Geometries  []*geoJSON `json:"geometries"`
	Features    []*geoJSON `json:"features"`
}

type geometryPart struct {
	Geometry
	feature int
}

func (o *geoJSON) parts(feature int) (parts []geometryPart) {
	if o == nil {
		return nil
	}
	if !slices.Contains([]string{"Feature", "FeatureCollection", "GeometryCollection"}, o.Type) {
		return []geometryPart{{Geometry{o.Type, o.Coordinates}, feature}}
	}
	for i, member := range o.Features {
		parts = append(parts, member.parts(i)...)
	}
	for _, member := range append(o.Geometries, o.Geometry) {
		parts = append(parts, member.parts(feature)...)
	}
	return parts
}
