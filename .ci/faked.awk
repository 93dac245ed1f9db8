# Prints the tests that call synctest.Test, themselves or through other functions of their folder.
/^func / {
	folder = FILENAME
	sub(/[^\/]*$/, "", folder)
	name = $0
	sub(/^func (\([^)]*\) )?/, "", name)
	sub(/[[(].*/, "", name)
	names[++count] = name
	folders[count] = folder
}
/^func |^\t/ { bodies[count] = bodies[count] " " $0 }

function mark(callee,    caller) {
	if (marked[callee]++) return
	if (names[callee] ~ /^Test/) print names[callee]
	else for (caller = 1; caller <= count; caller++)
		if (folders[caller] == folders[callee] && bodies[caller] ~ "[^A-Za-z0-9_]" names[callee] "[(]") mark(caller)
}

END { for (i = 1; i <= count; i++) if (index(bodies[i], "synctest.Test")) mark(i) }
