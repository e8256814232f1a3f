"""`credentials create --dir DIR`, with the DIR of `cluster init`."""

from harness.cluster import REPOSITORY_DIRECTORY, run_caldera


def test_deployment_directory_gets_no_second_authority(scratch_directory):
    directory = scratch_directory / "cluster"
    run_caldera("cluster", "init", REPOSITORY_DIRECTORY / "deploy/example.inventory",
                "--dir", directory)

    result = run_caldera("credentials", "create", "gateway-9", "--dir", directory,
                         expected_status=None)

    assert result.returncode != 0 and f"--dir {directory}/credentials" in result.stderr
    assert not (directory / "authority.pem").exists()
    run_caldera("credentials", "create", "gateway-9", "--dir", directory / "credentials")
