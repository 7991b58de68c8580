package socket

// allLobbies is what a replica's two lobbies hold together, where the system allows it.
const allLobbies = 16_384 + 4096

// Afford scales a number of connections down to the process's limit on open files. Callers
// could otherwise take the descriptors that its disks need, and a store that can't open a file stops.
func Afford(connections int) int {
	const keptFiles, leastConnections = 4096, 256
	files := MostFiles()
	if files == 0 {
		return connections
	}
	spare := min(files-min(files/2, keptFiles), allLobbies)
	return max(connections*int(spare)/allLobbies, min(connections, leastConnections))
}
