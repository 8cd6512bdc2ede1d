# Push backlogs after a loss, and on uneven machines
