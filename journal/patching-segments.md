# Patching segments
