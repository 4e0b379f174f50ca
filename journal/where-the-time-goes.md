# Where the time goes

    go build -o bin/ ./cmd/baton ./cmd/roofline
    bin/baton lab run scenarios/standard-storm.yaml --out out --timesheet; bin/roofline -where out

On many machines `bench/host.py` does both, and puts the table in the first host's digest.
