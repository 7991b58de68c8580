package charter

// A site is where the physical fleet may have a station. All are real places on land, and
// most have a ground station, an airfield or a research base.
type site struct{ lonDeg, latDeg float64 }

// polarSites see every orbit of the fleet. That takes some 79 degrees of latitude.
var polarSites = []site{
	{-62.35, 82.50},   // Alert
	{77.12, -80.42},   // Kunlun
	{-16.66, 81.60},   // Station Nord
	{-82.91, -79.77},  // Union Glacier
	{47.66, 80.80},    // Nagurskoye
	{0, -89.99},       // the South Pole
	{-85.94, 79.99},   // Eureka
	{-119.53, -80.02}, // Byrd
	{101.62, 79.28},   // Cape Baranov
	{-149.01, -81.65}, // Siple Dome
}

// otherSites go from the poles towards 35 degrees, seven at a time, so that each of seven
// nations gets a like mix.
var otherSites = []site{
	{15.40, 78.23}, {166.67, -77.85}, {-68.70, 76.53}, {2.54, -72.01}, // Svalbard, McMurdo, Pituffik, Troll
	{-94.97, 74.72}, {123.33, -75.10}, {-156.61, 71.32}, // Resolute, Concordia, Utqiagvik

	{-147.52, 64.98}, {20.96, 67.86}, {45.85, -67.67}, {-133.55, 68.32}, // Fairbanks, Kiruna, Molodezhnaya, Inuvik
	{76.19, -69.41}, {128.87, 71.64}, {-57.90, -63.32}, // Bharati, Tiksi, O'Higgins

	{-70.85, -52.94}, {168.38, -46.53}, {13.07, 53.33}, {-105.93, 53.21}, // Punta Arenas, Awarua, Neustrelitz, Prince Albert
	{143.45, 42.60}, {147.44, -42.80}, {-96.62, 43.74}, // Taiki, Hobart, Sioux Falls

	{-34.63, -77.87}, {-38.46, 72.58}, {106.84, -78.46}, {80.55, 73.51}, // Belgrano, Summit, Vostok, Dikson
	{164.12, -74.70}, {-105.13, 69.11}, {23.35, -71.95}, // Terra Nova Bay, Cambridge Bay, Princess Elisabeth

	{110.53, -66.28}, {170.30, 69.70}, {26.63, 67.37}, {-50.69, 67.01}, // Casey, Pevek, Sodankylä, Kangerlussuaq
	{-114.37, 62.45}, {-68.13, -67.57}, {129.73, 62.03}, // Yellowknife, Rothera, Yakutsk

	{16.70, 40.65}, {-75.81, 45.58}, {75.93, 39.50}, {-69.40, -35.78}, // Matera, Gatineau, Kashgar, Malargüe
	{-116.89, 35.43}, {-5.18, 50.05}, {148.98, -35.40}, // Goldstone, Goonhilly, Tidbinbilla

	{62.87, -67.60}, {18.94, 69.66}, {-68.52, 63.75}, {140.00, -66.66}, // Mawson, Tromsø, Iqaluit, Dumont d'Urville
	{-165.41, 64.50}, {66.60, 66.53}, {-21.94, 64.15}, // Nome, Salekhard, Reykjavík

	{122.35, 53.48}, {-4.37, 40.45}, {82.93, 55.03}, {-119.68, 48.15}, // Mohe, Cebreros, Novosibirsk, Brewster
	{-60.42, 53.32}, {38.00, 56.00}, {106.92, 47.92}, // Goose Bay, Shchyolkovo, Ulaanbaatar
}

// makePhysical turns the reference fleet into the physical one. Each nation's first station
// is polar, so that one is enough to run a nation. Beyond the end of a table, stations share sites.
func (c *Charter) makePhysical() {
	nations := len(c.Nations)
	for i := range c.Stations {
		at := polarSites[i%len(polarSites)]
		if i >= nations {
			at = otherSites[(i-nations)%len(otherSites)]
		}
		c.Stations[i].LonDeg, c.Stations[i].LatDeg = at.lonDeg, at.latDeg
	}
	for i := range c.Satellites {
		if s := &c.Satellites[i]; s.Kind == Imaging {
			s.Equip([...]Sensor{Optical, Radar}[i%2])
		}
	}
}
