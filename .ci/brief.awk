# Cuts the output of `go test -v` down to a line for each package that passed, and what the others said.
# It writes each package and test that was skipped, wholly or in part, to the file that `skips` names.
$1 == "---" && $2 == "SKIP:" { sub("/.*", "", $3); skipped[$3]; next }
/^(=== | *--- PASS)/ { next }
/^(ok  |FAIL|\?   )\t/ {
  if ($1 == "FAIL") for (i = 0; i < lines; i++) print said[i]
  for (test in skipped) print $2, test >skips
  print
  fflush()
  lines = 0
  delete skipped
  next
}
{ said[lines++] = $0 }
END { for (i = 0; i < lines; i++) print said[i] }
