package orbit

import "slices"

// flown returns what is left of a list that has an item for each orbital plane.
func flown[T any](all []T, vacant []int) (left []T) {
	for i, item := range all {
		if !slices.Contains(vacant, i) {
			left = append(left, item)
		}
	}
	return left
}

// flownShells returns the shells that have planes left, each with that number. It is for describing them, since they would be spaced otherwise.
func flownShells(shells []Shell, vacant []int) (left []Shell) {
	first := 0
	for _, shell := range shells {
		end := first + shell.Planes
		for _, i := range vacant {
			if first <= i && i < end {
				shell.Planes--
			}
		}
		first = end
		if shell.Planes > 0 {
			left = append(left, shell)
		}
	}
	return left
}
