package dev.tarn.gateway;

import static dev.tarn.gateway.LargeCluster.MARKUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;

/** The page in headless Chromium, at 1,500 servers a region. It leaves a screenshot in target/. */
class StatusPageTest {
    private static ChromeDriver browser;
    private static TestGateway gateway;

    @BeforeAll
    static void start() {
        Optional<File> chromium = onPath("chromium");
        Optional<File> driver = onPath("chromedriver");
        assumeTrue(chromium.isPresent() && driver.isPresent(), "Needs chromium and chromedriver on the PATH");
        ChromeOptions options = new ChromeOptions()
                .setBinary(chromium.get())
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--disable-background-networking")
                .addArguments("--disable-component-update", "--disable-sync", "--window-size=1360,1500");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driver.get())
                        .withTimeout(Duration.ofMinutes(1))
                        .build(),
                options);
        gateway = new TestGateway();
    }

    private static Optional<File> onPath(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(dir -> new File(dir, program))
                .filter(File::canExecute)
                .findFirst();
    }

    @AfterAll
    static void stop() {
        if (browser != null) {
            browser.quit();
            gateway.close();
        }
    }

    @BeforeEach
    void open() {
        gateway.datasets.overview = LargeCluster.overview(1_500);
        browser.manage().logs().get(LogType.BROWSER);
        browser.get("http://127.0.0.1:" + gateway.httpPort + "/");
        awaitText("#summary", "1 node to check");
    }

    @Test
    void oneServerOfThousandsIsEasyToFind() throws IOException {
        Files.write(Path.of("target", "status-page.png"), browser.getScreenshotAs(OutputType.BYTES));
        assertThat(count(".servers i")).isEqualTo(4_500);
        assertThat(count("#charts polyline")).isEqualTo(9);
        assertThat(text("#regions article:last-child")).contains("1,499 up", "1 down");
        assertThat(text("#nodes tbody tr")).contains("west-server-1500", "down");
        assertThat(text("#pushes")).contains("30 TB", "20,000 of 24,576");
        assertThat(text("#traffic")).contains("4,000,000", "850 µs", "190 TB");
        assertThat(text("#hot-keys")).contains("9,000");
        assertThat(text("#rebuilds")).contains("1 GB of 4 GB");
        assertThat(browser.executeScript("return document.documentElement.scrollWidth <= innerWidth"))
                .isEqualTo(true);

        browser.findElement(By.id("filter")).sendKeys("east 1234");
        assertThat(count("#nodes tbody tr")).isOne();
        assertThat(browser.manage().logs().get(LogType.BROWSER)).isEmpty();
    }

    @Test
    void usersTextStaysText() throws IOException {
        String value = "{'connections': 3, 'name': '<b id=markup>bold</b>'}";
        gateway.http(TestGateway.post("members/write", "{'writes': [{'key': 17, 'value': " + value + "}]}"));
        lookUp("17", "\"name\": \"<b id=markup>bold</b>\"");
        lookUp("18", "No such key");
        lookUp("<b id=markup>", "<b id=markup>");
        assertThat(text("#datasets")).contains(MARKUP);
        assertThat(text("#nodes")).contains(MARKUP);
        assertThat(count("#markup")).isZero();
        assertThatThrownBy(() -> browser.executeScript("document.body.innerHTML = '<b>'"))
                .hasMessageContaining("TrustedHTML");
    }

    @Test
    void aRefreshShowsTheNewsAndKeepsWhatIsTyped() {
        browser.findElement(By.cssSelector("#key-parts input")).sendKeys("17");
        gateway.datasets.overview = LargeCluster.overview(4);
        awaitText("#regions", "3 up");
        assertThat(browser.findElement(By.cssSelector("#key-parts input")).getDomProperty("value"))
                .isEqualTo("17");
    }

    private static void lookUp(String key, String expected) {
        browser.findElement(By.cssSelector("#key-parts input"))
                .sendKeys(Keys.chord(Keys.CONTROL, "a"), key, Keys.ENTER);
        awaitText("#answer", expected);
    }

    private static void awaitText(String selector, String expected) {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(text(selector)).contains(expected));
    }

    private static String text(String selector) {
        return (String) browser.executeScript("return document.querySelector(arguments[0]).textContent", selector);
    }

    private static long count(String selector) {
        return (Long) browser.executeScript("return document.querySelectorAll(arguments[0]).length", selector);
    }
}
