package onboard

// DiskMigrations bring a disk of each earlier format up to DiskFormat.
var DiskMigrations = map[string]func(disk map[string][]byte) error{
	// Its records read as they are. The format rose so that the release before refuses this one's.
	"satellite 7": func(map[string][]byte) error { return nil },
	// Its outcomes say nothing of their data, so the recorder starts empty.
	"satellite 8": func(map[string][]byte) error { return nil },
}
